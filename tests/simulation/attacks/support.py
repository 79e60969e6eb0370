"""One hostile member, whose payload a test computes under any list of attacks."""

import numpy as np

from fedauc.algorithms.factory import create_model
from fedauc.simulation.attacks.unmasked_payload import encode_update
from fedauc.training.local import create_local_trainer


class Member:
    """The first hostile member, at the fifth version of an honest job."""

    def __init__(self, consortium):
        def record_member(plan, rows):
            if plan.member_index == consortium.hostile[0]:
                self.plan, self.rows = plan, rows
            return create_local_trainer(plan, rows, noise_seed=0)

        results = consortium.run_job(create_trainer=record_member, rounds=6)
        self.consortium, self.broadcast = consortium, results[4].snapshot.broadcast
        self.next_aggregate = np.frombuffer(results[5].snapshot.aggregate, np.float32)
        self.model = create_model(
            self.plan.settings.model, self.plan.input_width, self.plan.continuous_inputs
        )

    def compute_update(self, attacks, base_version=5, start_version=0):
        create_trainer = self.consortium.create_trainer_factory(attacks, start_version)
        return create_trainer(self.plan, self.rows).compute_update(self.broadcast, base_version)

    def compute_payload(self, *arguments):
        return encode_update(self.compute_update(*arguments))
