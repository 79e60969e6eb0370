PYTHON ?= python3
BIN := .venv/bin
# A seeded training run repeats only with the same BLAS kernel.
BLAS_KERNEL := $(shell grep -qw avx2 /proc/cpuinfo && echo OPENBLAS_CORETYPE=Haswell)

PYTEST := $(BLAS_KERNEL) OPENBLAS_NUM_THREADS=1 PYTHONDONTWRITEBYTECODE= $(BIN)/pytest \
	--numprocesses $(shell nproc) --maxprocesses 12 --dist loadfile --no-loadscope-reorder

.PHONY: demo test test-fast

demo: .venv/runtime.stamp
	$(BIN)/fedauc demo

test: .venv/development.stamp
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports
	$(PYTEST)

# Omits the test modules that take over 10 s.
test-fast: .venv/development.stamp
	@$(PYTEST) $(addprefix --ignore=,$(shell cat tests/slow_modules.txt))

.venv/runtime.stamp: pyproject.toml
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --constraint requirements-dev.txt --editable .
	$(BIN)/python -c "from fedauc.trees.loading import load_kernels; load_kernels()"
	$(BIN)/python -c "from fedauc.masking.shares import load_compiled_reducer; load_compiled_reducer()"
	touch $@

.venv/development.stamp: .venv/runtime.stamp requirements-dev.txt requirements-oracles.txt
	$(BIN)/pip install --quiet --no-compile --requirement requirements-dev.txt
	$(BIN)/pip install --quiet --no-deps --requirement requirements-oracles.txt
	touch $@
