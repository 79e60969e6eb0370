"""Removes a protection from every process of a simulation, to time it.

See journal/decisions/round-speed.md.

    ABLATION=masks OPENBLAS_NUM_THREADS=1 PYTHONPATH=$PWD/experiments/cost_ablations \
        python -m benchmarks.speed.time_to_target mixed-1000 --rounds 16

`masks`: members upload bfloat16 gradients, workers use float32, and the helper expands no mask. The
groups and the messages between the replicas remain.
`checks`: no column profile, data check, file checksum, consent, member record or calibration.
"""

import os

import numpy as np


def remove_masks():
    from fedauc.masking import helper, quantization, shares
    from fedauc.rounds.worker import shard
    from fedauc.training.contract import masked_payload, payload

    def encode_payload(masker, data, version, parameter_count, gradient_norms):
        _, batch_sizes, score_counts = payload.admit_header(data, payload.FORMAT_VERSION)
        end = len(data) - 2 * sum(score_counts)
        codes = np.frombuffer(data, np.int16, offset=end)
        scales = [
            quantization.TYPICAL_NORM / norm * min(size / quantization.FULL_SCALE_ROWS, 1)
            for norm, size in zip(gradient_norms, batch_sizes, strict=True)
        ]
        counts = payload.HEADER.unpack_from(data)[1:]
        parts = [np.float32(scales).tobytes(), memoryview(data)[payload.HEADER.size : end]]
        parts += [payload.HEADER.pack(masked_payload.FORMAT_VERSION, *counts), masker.public_key]
        class_codes = codes[: score_counts[0]], codes[score_counts[0] :]
        for size, values in zip(batch_sizes, class_codes, strict=True):
            is_small = 0 < size < masked_payload.MIN_GROUP_ROWS
            parts.append((masked_payload.compute_histogram(values) if is_small else values).data)
        return b"".join(parts)

    def admit_payload(data, parameter_count):
        gradients, offset = {}, 8
        for class_index, scale in enumerate(np.frombuffer(data, np.float32, 2).tolist()):
            if scale:
                bits = np.frombuffer(data, np.uint16, parameter_count, offset)
                gradients[class_index], offset = (bits, scale), offset + bits.nbytes
        update = masked_payload.admit_masked_payload(data[offset:], 0)
        update.gradients = gradients
        return update

    class FloatReducer(shares.ShareReducer):
        def open_round(self, vectors):
            super().open_round(vectors)
            self._matrix = self._matrix.astype(np.float32)
            self._sums = self._sums.view(np.float32)

        def sum_shares(self, *arguments):
            histograms = super().sum_shares(*arguments)[self._sums.nbytes :]
            return self._sums.astype(np.int32).tobytes() + histograms

        def _add_terms(self, terms):
            bits, scales = zip(*(self._holder.get_gradient_share(*t) for t in terms), strict=True)
            values = payload.widen_bfloat16(np.array(bits))
            for term, row in zip(terms, values, strict=True):
                self._set_weight(term, self._expected_weights.get(term, 0), row)
            return (values @ self._matrix * np.array(scales)[:, None]).astype(np.int64)

        def _set_weight(self, term, weight, row=None):
            if change := weight - self._applied_weights.get(term, 0):
                bits, scale = self._holder.get_gradient_share(*term)
                row = payload.widen_bfloat16(bits) if row is None else row
                self._sums[term[1]] += row * (change * scale)
                self._applied_weights[term] = weight

    class ZeroReducer(shares.ShareReducer):
        def add_members(self, member_indexes, term_kinds):
            return np.zeros((len(member_indexes), 2, self.vector_count), np.uint32)

        def sum_shares(self, held_members, plan, levels):
            return super().sum_shares((), plan, levels)

    masked_payload.Masker.mask_payload, shard.admit_masked_payload = encode_payload, admit_payload
    shard.ShareReducer, helper.ShareReducer = FloatReducer, ZeroReducer


def remove_checks():
    from fedauc.algorithms import metrics
    from fedauc.data.features.column_statistics import TableStatistics
    from fedauc.data.holdout import reading as holdout
    from fedauc.member import intake, sent_record

    def skip_call(*arguments, **keywords):
        return None

    metrics.fit_calibration = holdout.profile_table = skip_call
    intake.save_consent = intake.save_history = sent_record.SentRecord._append_event = skip_call
    sent_record.SentRecord.add_update = skip_call
    metrics.compute_thresholds = intake.list_findings = lambda *arguments: []
    intake.profile_sample = lambda *arguments: TableStatistics(0, {})
    intake.compute_checksum = lambda paths: ""
    intake.load_consent = lambda directory: intake.Consent()


if name := os.environ.get("ABLATION"):
    {"masks": remove_masks, "checks": remove_checks}[name]()
