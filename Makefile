PYTHON ?= python3
BIN := .venv/bin
# A seeded training run repeats only with the same BLAS kernel.
BLAS_KERNEL := $(shell grep -qw avx2 /proc/cpuinfo && echo OPENBLAS_CORETYPE=Haswell)

.PHONY: demo test

demo: .venv/runtime.stamp
	$(BIN)/fedauc demo

test: .venv/development.stamp
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports
	$(BLAS_KERNEL) OPENBLAS_NUM_THREADS=1 PYTHONDONTWRITEBYTECODE= $(BIN)/pytest --numprocesses $(shell nproc) --maxprocesses 8 \
		--dist loadfile --no-loadscope-reorder

.venv/runtime.stamp: pyproject.toml
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --constraint requirements-dev.txt --editable .
	$(BIN)/python -c "from fedauc.trees.loading import load_kernels; load_kernels()"
	touch $@

.venv/development.stamp: .venv/runtime.stamp requirements-dev.txt requirements-oracles.txt
	$(BIN)/pip install --quiet --no-compile --requirement requirements-dev.txt
	$(BIN)/pip install --quiet --no-deps --requirement requirements-oracles.txt
	touch $@
