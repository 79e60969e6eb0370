from fedauc.replication.consensus.leader import MAX_BATCH_BYTES, MAX_IN_FLIGHT_BYTES
from fedauc.replication.consensus.messages import AppendRequest, AppendResponse
from tests.replication.support import DROP, ScriptedCluster


def test_silent_follower_is_sent_one_window_and_then_catches_up():
    cluster = ScriptedCluster(3)
    silent_id = cluster.list_leader_first()[1]
    data, sent_sizes = bytes(MAX_BATCH_BYTES), []

    def intercept_message(sender_id, receiver_id, message):
        if receiver_id == silent_id and isinstance(message.body, AppendRequest):
            sent_sizes.extend(len(entry.data) for entry in message.body.entries)
        return DROP if silent_id in (sender_id, receiver_id) else 0

    cluster.intercept = intercept_message
    indexes = [cluster.commit_entry(data) for _ in range(40)]
    assert sum(sent_sizes) == MAX_IN_FLIGHT_BYTES
    cluster.intercept = None
    assert cluster.read_from_all(indexes[-1]) == {data}


def test_overtaken_response_does_not_make_a_silent_follower_responsive():
    cluster = ScriptedCluster(3)
    leader, silent_id = cluster.find_leader(), cluster.list_leader_first()[1]
    responses = []

    def record_response(sender_id, receiver_id, message):
        if sender_id == silent_id and isinstance(message.body, AppendResponse):
            responses.append(message)
        return 0

    cluster.intercept = record_response
    cluster.scheduler.run_for(1.0)
    cluster.intercept = lambda sender_id, *_: DROP if sender_id == silent_id else 0
    cluster.scheduler.run_for(2.0)
    leader.node.receive_message(silent_id, responses[0])
    assert not leader.node.is_peer_responsive(silent_id)
    leader.node.receive_message(silent_id, responses[-1])
    assert leader.node.is_peer_responsive(silent_id)


def test_followers_commit_without_waiting_for_the_disk_of_the_leader():
    cluster = ScriptedCluster(3)
    leader = cluster.find_leader()
    leader.store.take_batch = list
    index = cluster.commit_entry(b"data")
    assert leader.store.durable_index < index == leader.store.commit_index
