"""One pooled gradient step per round, with every optimizer option that was tried.

It has no members, screening or staleness, so a trial takes seconds. `run_trial` takes a dictionary
that overrides `DEFAULTS`. The results are in journal/decisions/optimizer.md.
"""

import numpy as np

from fedauc.algorithms import objectives
from fedauc.algorithms.metrics import compute_metrics
from fedauc.algorithms.model import MultilayerPerceptron, _compute_activations, split_matrices
from fedauc.algorithms.scores import compute_histograms, interpolate_table

DEFAULTS = {
    "optimizer": "soap", "objective": "pairwise", "rounds": 100, "seed": 0, "rate": 0.06,
    "decay": 0.8, "l2": 0.0, "momentum": 0.8, "beta2": 0.95, "factor_decay": 0.95, "nesterov": 0,
    "warmup": 5, "decay_fraction": 0.6, "floor": 0.0, "positives": 16000, "negatives": 32000,
    "candidates": 1, "average": 0.0, "initial_scale": 1.0, "noise": 0.0, "dropout": (0, 0),
    "damping": 0.1, "power": 1.0, "bias_decay": 1.0, "output_decay": 1.0, "output_rate": 1.0,
    "first_rate": 1.0, "first_decay": 1.0, "row_lasso": 0.0, "lasso": 0.0, "lambda": 2.0,
    "margin": 4.0, "epsilon": 1e-4, "eigh": 0, "max_positives": 10**9, "normalize": 0,
    "probes": 1024, "rms": 0.0, "decay_ramp": 0, "hidden_noise": (0, 0), "sam": 0.0,
    "noise_power": 0.0, "hidden_lasso": 0.0,
    "rotate": 0, "concave": 0.0, "lasso_ramp": 1, "input_power": 0.0,
}  # fmt: skip


def compute_deltas(layers, activations, coefficients):
    deltas = [coefficients[:, None]]
    for index in range(len(layers) - 1, 0, -1):
        deltas.insert(0, np.dot(deltas[0], layers[index][:-1].T) * (activations[index] > 0))
    return deltas


def compute_noisy_gradient(layers, rows, options, noise, generator):
    """Return the scores, and a function from their coefficients to the gradient."""
    activations, masks = [rows], []
    for index, layer in enumerate(layers[:-1]):
        output = activations[-1] @ layer[:-1] + layer[-1]
        window = noise[generator.integers(len(noise) - len(rows)) :][: len(rows)]
        if options["hidden_noise"][index]:
            output += options["hidden_noise"][index] * window
        mask = (output > 0).astype(np.float32)
        if options["dropout"][index]:
            mask *= 1 + options["dropout"][index] * window[::-1]
        masks.append(mask)
        activations.append(output * mask)

    def compute_gradient(coefficients):
        delta, parts = coefficients[:, None], []
        for index in reversed(range(len(layers))):
            parts = [(activations[index].T @ delta).ravel(), delta.sum(axis=0), *parts]
            if index:
                delta = np.dot(delta, layers[index][:-1].T) * masks[index - 1]
        return np.concatenate(parts)

    return (activations[-1] @ layers[-1][:-1] + layers[-1][-1])[:, 0], compute_gradient


def compute_inverse_power(matrix, damping, power):
    values, vectors = np.linalg.eigh(matrix)
    values = np.maximum(values, 0) + damping * values.mean() + 1e-30
    return (vectors * (values / values.mean()) ** -power) @ vectors.T


def run_trial(consortium, overrides):
    o = DEFAULTS | overrides
    objectives.MIN_MAX_MARGIN = o["margin"]
    objectives._PAIR_EMPHASIS = np.exp(objectives._PAIR_LOSS / o["lambda"])
    generator = np.random.default_rng(o["seed"])
    (positive, negative), features, labels = consortium
    positive = positive[: o["max_positives"]]
    if o["rotate"]:  # Makes every pattern dense in the inputs.
        rotation = np.linalg.qr(generator.standard_normal((features.shape[1],) * 2, np.float32))[0]
        positive, negative, features = (
            r[:1_500_000] @ rotation for r in (positive, negative, features)
        )
    model = MultilayerPerceptron(features.shape[1], (64, 64))
    weights = model.initialize_weights(o["seed"]) * np.float32(o["initial_scale"])
    layers = split_matrices(weights, model.matrix_shapes)
    averaged = weights.copy()
    momenta = [np.zeros_like(layer) for layer in layers]
    second_moments = [np.zeros_like(layer) for layer in layers]
    factors = [[np.zeros((n, n)) for n in layer.shape] for layer in layers]
    bases = [None] * len(layers)
    probe = features[generator.choice(len(features), o["probes"], replace=False)]
    curve = []
    hidden_noise = generator.standard_normal((20_000, 64), np.float32)
    ascent = np.zeros_like(weights)

    def select_window(rows, size, step):
        if size >= len(rows):
            return rows
        start = step * size % len(rows)
        if start + size <= len(rows):
            return rows[start : start + size]
        return np.concatenate([rows[start:], rows[: start + size - len(rows)]])

    noise = generator.standard_normal((120_000, features.shape[1]), np.float32) if o["noise"] else 0
    noise *= probe.std(axis=0) ** o["noise_power"]
    for step in range(o["rounds"]):
        batches = [
            select_window(positive, o["positives"], step),
            select_window(negative, o["negatives"] * o["candidates"], step),
        ]
        if o["noise"]:
            batches = [
                rows + o["noise"] * select_window(noise, len(rows), generator.integers(10**6))
                for rows in batches
            ]
        live = weights + o["sam"] * ascent
        live_layers = split_matrices(live, model.matrix_shapes)
        scores = [model.compute_scores(live, rows) for rows in batches]
        histograms = np.stack(
            [compute_histograms(s, np.full(len(s), 1 / len(s)), 0)[0] for s in scores]
        )
        tables = objectives.compute_coefficients(o["objective"], histograms).tables
        coefficients = [
            interpolate_table(t, s) / len(s) for t, s in zip(tables, scores, strict=True)
        ]
        coefficients[0] *= -1
        if o["candidates"] > 1:  # Systematic sampling in proportion to the coefficient.
            cumulative = np.cumsum(coefficients[1], dtype=float)
            count = len(cumulative) // o["candidates"]
            points = (np.arange(count) + generator.random()) * cumulative[-1] / count
            selected = np.searchsorted(cumulative, points).clip(0, len(cumulative) - 1)
            batches[1], scores[1] = batches[1][selected], scores[1][selected]
            coefficients[1] = np.full(count, cumulative[-1] / count, np.float32)
        gradient = np.zeros_like(weights)
        for rows, values, table, clean_scores in zip(
            batches, coefficients, tables, scores, strict=True
        ):
            for start in range(0, len(rows), 1024):
                block = values[start : start + 1024]
                noisy_scores, compute_gradient = compute_noisy_gradient(
                    live_layers, rows[start : start + 1024], o, hidden_noise, generator
                )
                ratios = interpolate_table(table, noisy_scores) / (
                    interpolate_table(table, clean_scores[start : start + 1024]) + 1e-20
                )
                gradient += compute_gradient(block * ratios)
        gradient += o["l2"] * weights
        if o["normalize"]:
            gradient /= np.linalg.norm(gradient)
        remaining = (o["rounds"] - step) / (o["decay_fraction"] * o["rounds"])
        rate = o["rate"] * min(
            1, (step + 1) / o["warmup"], o["floor"] + (1 - o["floor"]) * remaining
        )
        if o["optimizer"] != "soap":
            activations = _compute_activations(layers, probe)
            emphasis = np.sqrt(
                np.abs(interpolate_table(tables[1], model.compute_scores(weights, probe)))
            )
            deltas = compute_deltas(layers, activations, emphasis)
        for index, matrix in enumerate(split_matrices(gradient, model.matrix_shapes)):
            layer, momentum, factor = layers[index], momenta[index], factors[index]
            momentum += (1 - o["momentum"]) * (matrix - momentum)
            lookahead = momentum / (1 - o["momentum"] ** (step + 1))
            lookahead = lookahead + o["nesterov"] * (1 - o["momentum"]) * (matrix - lookahead)
            sides = matrix.T, matrix
            if o["optimizer"] not in ("soap", "adam"):
                inputs = np.c_[activations[index], np.ones(len(probe), np.float32)]
                sides = inputs * emphasis[:, None], deltas[index]
            for side, rows in enumerate(sides):
                factor[side] = o["factor_decay"] * factor[side] + rows.T @ rows
            if o["optimizer"] in ("soap", "probe-soap", "adam"):
                if o["optimizer"] == "adam":
                    bases[index] = [np.eye(len(f)) for f in factor]
                elif step == 0 or o["eigh"]:
                    bases[index] = [np.linalg.eigh(f)[1][:, ::-1] for f in factor]
                left, right = bases[index]
                second = second_moments[index]
                second += (1 - o["beta2"]) * ((left.T @ matrix @ right) ** 2 - second)
                scale = np.sqrt(second / (1 - o["beta2"] ** (step + 1)))
                scale += o["epsilon"] * scale.mean() + 1e-20
                direction = left @ np.clip(left.T @ lookahead @ right / scale, -2, 2) @ right.T
                for side in range(2 if o["optimizer"] != "adam" else 0):
                    product = factor[side] @ bases[index][side]
                    order = np.argsort(-np.einsum("ij,ij->j", bases[index][side], product))
                    second[:] = second.take(order, axis=side)
                    bases[index][side] = np.linalg.qr(product[:, order])[0]
            elif o["optimizer"] == "kfac":
                left, right = (compute_inverse_power(f, o["damping"], o["power"]) for f in factor)
                direction = left @ lookahead @ right
            else:  # Muon between whitened sides.
                left, right = (
                    compute_inverse_power(f, o["damping"], o["power"] / 2) for f in factor
                )
                u, _, vt = np.linalg.svd(left @ lookahead @ right, full_matrices=False)
                direction = left @ u @ vt @ right
            if o["rms"]:
                direction *= o["rms"] / (np.sqrt(np.mean(direction**2)) + 1e-30)
            split_matrices(ascent, model.matrix_shapes)[index][:] = direction
            decay = np.full((len(layer), 1), float(o["decay"]))
            decay[-1] *= o["bias_decay"]
            decay *= [o["first_decay"], 1, o["output_decay"]][index]
            if o["decay_ramp"]:
                decay *= min(1, (step + 1) / o["decay_ramp"])
            layer_rate = rate * [o["first_rate"], 1, o["output_rate"]][index]
            layer -= layer_rate * (direction + decay * layer)
            if index == 0 and o["row_lasso"]:
                norms = np.sqrt(np.mean(layer[:-1] ** 2, axis=1, keepdims=True)) + 1e-12
                layer[:-1] *= np.maximum(0, 1 - layer_rate * o["row_lasso"] / norms)
            if lasso := [o["lasso"], o["hidden_lasso"], 0][index]:
                threshold = layer_rate * lasso * min(1, (step + 1) / o["lasso_ramp"])
                threshold = threshold / (1 + o["concave"] * np.abs(layer[:-1]))
                if index == 0 and o["input_power"]:
                    threshold *= (probe.std(axis=0)[:, None] + 0.05) ** o["input_power"]
                layer[:-1] -= np.clip(layer[:-1], -threshold, threshold)
        averaged += (1 - min(o["average"], step / (step + 8))) * (weights - averaged)
        if (step + 1) % (o["rounds"] // 5) == 0:
            scores = model.compute_scores(averaged, features)
            metrics = compute_metrics(scores[labels], scores[~labels])
            curve.append(metrics.auc)
    return {"curve": curve, "recall": metrics.recall_at_0_1_percent}
