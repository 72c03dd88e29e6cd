"""Runs one pod, and confines every sixth host to one CPU, of which a real-time process takes a share.

Usage: starve.py BINARY FIRST_CPU CPU_COUNT KEY=VALUE...
"""
import collections, json, mmap, os, re, shutil, subprocess, sys, tempfile, time

binary, first_cpu, cpu_count = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
options = dict(relay='0', fast='1', vms='1', watches='1', cores='0.3', trigger='0.06', variant='', seed='51', top='7', detail='0', cpus='1')
options.update(argument.split('=') for argument in sys.argv[4:])
starved_count = int(options['cpus'])
starved_cpus = range(first_cpu, first_cpu + starved_count)
directory = tempfile.mkdtemp(prefix='starve')
text = open('scenarios/machines/fast-rack-power-loss.yaml').read()
text = text[:text.index('host_sets:')].replace('duration_s: 50', 'duration_s: 29').replace('seed: 51', 'seed: ' + options['seed'])
if options['fast'] == '0':
    text = text.replace('timing: {failover_timeout_s: 0.45}\n', '')
if options['vms'] == '0':
    text = text.replace('vm_per_s: 12000', 'vm_per_s: 0')
if options['watches'] == '0':
    text = text.replace('replica_poll_s: 3', 'replica_poll_s: 0')
open(directory + '/s.yaml', 'w').write(text)
with open(directory + '/probe', 'w+b') as file:
    file.truncate(4 << 17)
    words = memoryview(mmap.mmap(file.fileno(), 0)).cast('I')
os.sched_setaffinity(0, range(first_cpu + starved_count, first_cpu + cpu_count))
environment = dict(os.environ, PROBE_FILE=directory + '/probe', VARIANT=options['variant'])
run = subprocess.Popen([binary, 'run', directory + '/s.yaml', '--out', directory + '/out'], env=environment,
                       stdout=open(directory + '/log', 'w'), stderr=subprocess.STDOUT)
while not words[32] and run.poll() is None:
    time.sleep(0.02)
if run.poll() is not None:
    sys.exit(open(directory + '/log').read()[-600:])
started_at = time.monotonic()
remainder = (words[0] - 1 + (0 if options['relay'] == '1' else 3)) % 6
pids = []
for host in range(remainder, 2000, 6):
    words[8192 + host] = 1
    pids += [(role, words[1024 + 3 * host + role]) for role in range(3) if words[1024 + 3 * host + role]]

def list_threads():
    for role, pid in pids:
        try:
            yield from ((role, pid, int(thread)) for thread in os.listdir(f'/proc/{pid}/task'))
        except OSError:
            pass

def read_usage():
    usage = [0, 0, 0, 0]
    for role, pid, thread in list_threads():
        try:
            usage[role] += int(open(f'/proc/{pid}/task/{thread}/schedstat').read().split()[0]) / 1e9
        except OSError:
            pass
    usage[3] = int([line for line in open('/proc/net/snmp') if line.startswith('Udp:')][1].split()[5])
    return usage

# The phases: healthy, the trigger, and two with the lasting limit.
starts = [1, 7, 10, 19, 28]
burners = []
for cpu in starved_cpus:
    burners.append(os.fork())
    if burners[-1]:
        continue
    os.sched_setaffinity(0, [cpu])
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    time.sleep(max(0, started_at + starts[1] - time.monotonic()))
    while (now := time.monotonic()) < started_at + starts[-1]:
        cores = float(options['trigger' if now < started_at + starts[2] else 'cores']) / starved_count
        while time.monotonic() < now + 0.02 * (1 - cores):
            pass
        time.sleep(0.02 * cores)
    os._exit(0)
samples = []
for phase, start in enumerate(starts, 1):
    time.sleep(max(0, started_at + start - time.monotonic()))
    words[16] = phase
    samples.append(read_usage())
    if phase in (2, len(starts)):
        for _, _, thread in list_threads():
            try:
                os.sched_setaffinity(thread, starved_cpus if phase == 2 else os.sched_getaffinity(0))
            except OSError:
                pass
for burner in burners:
    os.waitpid(burner, 0)
run.wait()

names = {0: 'empty', 48: 'beacon', 49: 'beacon_r', 50: 'dereg', 51: 'lapse', 100: 'confirmW', 101: 'standing'}
names.update(enumerate('locate located no_rec accepted confirm held not_held ended ask_hb relay_hb poll schedule fetch inval report'.split(), 64))
kinds = re.findall(r'^\tKind(\w+)', open('internal/engine/wire/lease_kinds.go').read().split('var leaseLayouts')[0], re.M)
names.update(enumerate([kind for kind in kinds if kind not in ('CheckVote', 'CanVote')], 1))
phases = range(1, len(starts))
def format_rates(counts):
    return '/'.join(f'{counts[phase - 1] / (starts[phase] - starts[phase - 1]) / 1000:.1f}' for phase in phases)
flows = collections.defaultdict(lambda: [0] * len(phases))
totals = collections.defaultdict(lambda: [0] * len(phases))
for phase in phases:
    for source in range(6):
        for target in range(6):
            for kind in range(128):
                if count := words[32768 + ((phase * 6 + source) * 6 + target) * 128 + kind]:
                    totals['out' if source >= 3 else 'rest'][phase - 1] += count
                    totals['in'][phase - 1] += count * (target >= 3)
                    if target >= 3:
                        flows[f'>{"SAV"[target - 3]}:{names.get(kind, kind)}'][phase - 1] += count
                    if source >= 3 and options['detail'] == '1':
                        flows[f'{"SAV"[source - 3]}>:{names.get(kind, kind)}'][phase - 1] += count
                    if source < 3 and target < 3 and options['detail'] == '1':
                        flows[f'rest:{names.get(kind, kind)}'][phase - 1] += count
try:
    report = json.load(open(directory + '/out/report.json'))
    result = f"lost={report['healthy_leases_lost']} unk={report['unknown_lookup_share']:.3f} " + str({name: count for name, count in report['violations'].items() if count})
except (OSError, KeyError):
    result = open(directory + '/log').read()[-200:]
print('#', *sys.argv[4:], 'acc', sum(role == 1 for role, _ in pids), result)
print('cpu', *('SAV'[role] + '/'.join(f'{(samples[p][role] - samples[p - 1][role]) / (starts[p] - starts[p - 1]):.2f}'.lstrip('0') for p in phases) for role in range(3)),
      'drop', format_rates([samples[p][3] - samples[p - 1][3] for p in phases]))
print(*(f'{name} {format_rates(counts)}' for name, counts in totals.items()))
print(*(f'{name} {format_rates(counts)}' for name, counts in sorted(flows.items(), key=lambda item: -sum(item[1][1:]))[:int(options['top'])]))
events = []
for event, name in enumerate('absent overdue inval switch pushed ended sched pass'.split()):
    for mask in range(2):
        counts = [words[16384 + (phase * 2 + mask) * 32 + event] for phase in phases]
        if sum(counts) > (100 if name in ('switch', 'ended') and mask else 12000 if name != 'switch' else 100):
            events.append(f'{name}{"*" * mask} {format_rates(counts)}')
print(*events)
shutil.rmtree(directory)
