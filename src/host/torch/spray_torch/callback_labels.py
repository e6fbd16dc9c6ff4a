"""Tells the back end which callback of a future a thread is running.

PyTorch runs the callback of a complete future in the attaching thread, and nothing else shows that.
"""

import functools
import zlib
from collections.abc import Callable
from typing import Any

import torch


def hash_callback_code(callback: object) -> int:
    """Returns a 32-bit value that is not 0, and is the same on every rank."""
    function = callback.func if isinstance(callback, functools.partial) else callback
    code = getattr(function, "__code__", None)
    name = f"{code.co_name}:{code.co_firstlineno}" if code else type(function).__qualname__
    return zlib.crc32(name.encode(errors="replace")) | 1


def wrap_attach_method(method: Callable[..., object], backend_module: Any) -> Callable[..., object]:
    @functools.wraps(method)
    def attach_callback(future: object, callback: Callable[..., object]) -> object:
        if not callable(callback):
            return method(future, callback)
        label = backend_module.record_attachment(hash_callback_code(callback))

        def run_callback(argument: object) -> object:
            outer_label = backend_module.exchange_callback_label(label)
            try:
                return callback(argument)
            finally:
                backend_module.exchange_callback_label(outer_label)

        return method(future, run_callback)

    return attach_callback


@functools.cache
def install_wrappers(backend_module: Any) -> None:
    for name in ("then", "add_done_callback"):
        method = getattr(torch._C.Future, name)
        setattr(torch._C.Future, name, wrap_attach_method(method, backend_module))
