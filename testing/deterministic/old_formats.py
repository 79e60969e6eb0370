"""Rewrites a simulated directory of generation 0 as release 0.4.0 stored it."""

import msgspec

from fedauc.replication.contract import records
from testing.deterministic.cluster import Cluster
from testing.deterministic.disk import SimulatedDisk


def downgrade_directory(cluster: Cluster, machine_index: int, is_override_pending: bool) -> None:
    cluster.stop_replica(machine_index)
    metadata = cluster.open_directory(machine_index)[1].metadata
    fields = msgspec.to_builtins(metadata) | {
        "format_version": 3,
        "incarnations": list(metadata.incarnations.values()),
        "skips_recovery": is_override_pending,
        "installation_ids": [[metadata.replica_id, 1234, 5, 0]],
        "is_installation_pending": False,
        "override_time": 0,
    }
    del fields["generation_starts"]
    if is_override_pending:
        fields |= {"term": 18 * 10**14, "override_time": 18 * 10**8}
    content = records.add_checksum(msgspec.msgpack.encode(fields))
    for name in records.METADATA_NAMES:
        cluster.disks[machine_index].replace_file(name, content)
    cluster.directories[machine_index] = SimulatedDisk()
