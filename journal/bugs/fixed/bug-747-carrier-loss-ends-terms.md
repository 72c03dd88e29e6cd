# Bug 747: a carrier loss of 150 ms ended terms

- **Found by:** an independent tester (a model).
- **How it showed:** At each of 10 flaps of a server behind a gateway.
- **Cause:** Linux deletes a link's neighbour entries with its carrier, and repeats a lost ARP request after 1 s.
- **Fix:** `deploy/sysctl.conf` turns that off for IPv4 and IPv6, and the package applies it. The settings exist from Linux 5.16.
- **Test:** `TestInstallationKeepsGatewayEntriesThroughLossOfCarrier`.
