"""See journal/recover-help-outdated.md."""

from fedauc.cli.recover import recover_replica
from tests.replication.support import ScriptedCluster


def test_procedure_in_the_help_elects_a_leader_with_an_empty_replacement():
    help_text = " ".join(recover_replica.__doc__.split())
    assert "each of its replicas that `fedauc status` shows as recovering" in help_text
    cluster = ScriptedCluster(3)
    cluster.read_from_all(index := cluster.commit_entry(b"data"))
    cluster.stop_replica(2)
    cluster.replace_disk(1, {})
    cluster.start_replica(1)
    cluster.scheduler.run_for(5)
    for replica_id in [key for key in (1, 0) if cluster.get_status(key).role == "recovering"]:
        cluster.override_recovery(replica_id)
    cluster.scheduler.run_for(30)
    assert cluster.find_leader().node.read_entry(index) == b"data"
