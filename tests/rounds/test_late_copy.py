from tests.rounds.harness import System


def test_late_copy_of_an_older_update_does_not_cost_the_newer_one_its_receipt():
    system = System()
    system.start_job(rounds=10, quorum_fraction=1)
    member = system.members[0]
    system.send_updates()
    system.send_updates([0])
    member.send(member.updates[0])
    system.run_until_idle()
    system.send_updates([1, 2, 3, 4, 5])
    assert member.session.get_task().version == 2
