# Renewing certificates, and what an ingest token may read

## Renewal

`credentials create` kept an expired certificate, since it checked only the host name, and signed new ones
with an expired authority. The only way out was a new directory and a restart of all nodes together.

| Option | Result |
|---|---|
| A new authority, with both in `ca.pem` for a while | Three passes over all nodes and clients: trust both, switch, drop the old one |
| Sign the authority again with the same name and key (chosen) | One pass. OpenSSL finds an issuer by name and key identifier, so old and new files verify each other. |

The second does not replace a disclosed key; that still takes a new directory.

Nodes load certificates only at their start. Reloading on `SIGHUP` would save one rolling restart in ten
years, and needs both TLS contexts to change under open connections. The expiry metric is therefore read
at the start too: a metric of the files would end the alert while a node still used the old certificate.

## The ingest token

Connectors downloaded the plant file to resolve sensor names, so a gateway's token could read every cycle
time and calendar. They need less: each sensor's name, kind, range and LP. `GET /v1/sensors` had that, but
not the sensors `OBJECT:sensor1` of an object without declared sensors, such as a spare; hence
`GET /v1/sensor-slots`. The synthetic feed really simulates the plant, so it takes the file as `--plant`.

## Testing the package

Unpacking the package had shown none of its three faults, which all need systemd and a machine without
procps or `/var/lib/twinwarp`. A stub `systemctl` would only repeat our assumptions, such as that disabling
a template disables its instances. `tools/check-package` boots a minimal Debian in QEMU, in two minutes.

## An authority that the user supplied

`renew` signed every self-signed authority again, with a new serial number. An authority whose
key identifier includes its serial number then verified nothing. Keeping the serial number would
give two certificates one identity, and would still extend a validity that the user chose. So
`renew` changes only an authority with the name that `create` gives.
