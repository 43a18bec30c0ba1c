"""Patches that each remove one rule of the protocol."""

import importlib
import pkgutil
from dataclasses import dataclass

import patches


@dataclass(frozen=True)
class Mutation:
    """Replaces `original`, which occurs once in src/`path`, with `replacement`.

    All mutations are compiled into one program. In `replacement`, MUTANT is a
    C++ expression that is true while this mutation is selected, and ORIGINAL
    stands for `original`. Unless it is selected, a mutation must change nothing.
    Mutations with one name are selected together.
    """

    name: str
    path: str
    original: str
    replacement: str


def load_mutations() -> list[Mutation]:
    """Returns the MUTATIONS of every module in patches/."""
    return [
        mutation
        for module in pkgutil.iter_modules(patches.__path__, "patches.")
        for mutation in importlib.import_module(module.name).MUTATIONS
    ]
