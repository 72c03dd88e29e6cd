#!/bin/bash
# Builds a static archive and a Debian package for each architecture, and SHA256SUMS.
# The output depends only on the source and the Go version.
set -euo pipefail
umask 022

usage='usage: deploy/build-dist.sh OUTPUT_DIRECTORY ARCHITECTURE...'
output_directory=$(realpath -m "${1:?$usage}")
: "${2:?$usage}"
architectures=("${@:2}")
cd "$(dirname "$0")/.."

# In a source archive, each file has the time of the commit.
SOURCE_DATE_EPOCH=${SOURCE_DATE_EPOCH:-$(git log -1 --format=%ct 2>/dev/null || stat -c %Y go.mod)}
export SOURCE_DATE_EPOCH

staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

# Builds the commands into the directory $1. The toolchain derives the version from Git.
build_binaries() {
	CGO_ENABLED=0 go build -buildvcs=true -trimpath -ldflags '-s -w' -o "$1/" ./cmd/volease ./cmd/volease-bench
}

build_binaries "$staging_directory/native"
native_binary=$staging_directory/native/volease
version=$("$native_binary" version | awk '$1 == "volease" && $2 ~ /^v/ { print substr($2, 2) }')
if [[ -z $version ]]; then
	version=0.0.0-devel
	echo "build-dist.sh: the toolchain found no Git checkout, so the version is $version" >&2
fi
# In a Debian version, "~" marks a pre-release and "-" starts the package revision.
debian_version=${version//-/\~}

# Copies the architecture-independent files to the prefix $1.
stage_data_files() {
	local prefix=$1
	install -Dm644 -t "$prefix/include" include/*.h
	install -Dm644 -t "$prefix/include/volease/v1" api/volease/v1/*.proto
	install -Dm644 -t "$prefix/lib/systemd/system" deploy/systemd/*.service
	install -Dm644 deploy/systemd/volease.sysusers "$prefix/lib/sysusers.d/volease.conf"
	install -Dm644 deploy/sysctl.conf "$prefix/lib/sysctl.d/10-volease.conf"
	install -Dm644 -t "$prefix/share/volease" deploy/prometheus/alerts.yaml
	install -Dm644 -t "$prefix/share/volease/scenarios" scenarios/*.yaml
	install -Dm644 -t "$prefix/share/doc/volease" README.md CHANGELOG.md
	find docs -type f -exec install -Dm644 {} "$prefix/share/doc/volease/{}" \;
	install -Dm644 LICENSE "$prefix/share/doc/volease/copyright"
	install -Dm644 -t "$prefix/share/man/man1" deploy/man/*.1
	gzip -9n "$prefix"/share/man/man1/*.1

	"$native_binary" completion bash | install -Dm644 /dev/stdin "$prefix/share/bash-completion/completions/volease"
	"$native_binary" completion zsh | install -Dm644 /dev/stdin "$prefix/share/zsh/vendor-completions/_volease"
	"$native_binary" completion fish | install -Dm644 /dev/stdin "$prefix/share/fish/vendor_completions.d/volease.fish"
}

# Builds both artifacts of the architecture $1. The archive is the package's /usr tree.
build_artifacts() {
	local architecture=$1
	local root=$staging_directory/$architecture
	local archive_name=volease-$version-linux-$architecture
	mkdir -p "$root"
	cp -r "$staging_directory/data" "$root/usr"
	GOOS=linux GOARCH=$architecture build_binaries "$root/usr/bin"

	tar --create --gzip --file "$output_directory/$archive_name.tar.gz" --directory "$root" \
		--sort=name --owner=0 --group=0 --numeric-owner --mtime="@$SOURCE_DATE_EPOCH" \
		--transform "s/^usr/$archive_name/" usr

	# Debian Policy 12.5 and 12.7 prescribe the form of these two files.
	install -m644 -t "$root/usr/share/doc/volease" deploy/debian/copyright
	sed -e "s/@VERSION@/$debian_version/" -e "s/@DATE@/$(date -uR -d "@$SOURCE_DATE_EPOCH")/" deploy/debian/changelog |
		gzip -9n >"$root/usr/share/doc/volease/changelog.gz"

	local installed_size
	installed_size=$(du -sk --apparent-size "$root" | cut -f1)
	install -d "$root/etc/volease"
	install -Dm755 -t "$root/DEBIAN" deploy/debian/postinst deploy/debian/prerm
	sed -e "s/@VERSION@/$debian_version/" -e "s/@ARCHITECTURE@/$architecture/" \
		-e "s/@INSTALLED_SIZE@/$installed_size/" deploy/debian/control >"$root/DEBIAN/control"
	dpkg-deb --root-owner-group -Zgzip --build "$root" "$output_directory/volease_${debian_version}_$architecture.deb"
}

mkdir -p "$output_directory"
stage_data_files "$staging_directory/data"
for architecture in "${architectures[@]}"; do
	build_artifacts "$architecture"
done
cd "$output_directory"
sha256sum volease-*.tar.gz volease_*.deb >SHA256SUMS
