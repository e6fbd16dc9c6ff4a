"""Tells the back end which callback of a future a thread is running.

PyTorch runs the callback of a complete future in the attaching thread, and nothing else shows that.
"""

import functools
import types
import weakref
import zlib
from collections.abc import Callable
from typing import Any

import torch

# The groups of the futures of spray's collectives, and of the futures that are chained to those.
future_groups: "weakref.WeakKeyDictionary[object, object]" = weakref.WeakKeyDictionary()


def hash_callback_code(callback: object) -> int:
    """Returns a 32-bit value that is not 0, and is the same on every rank."""
    function = callback.func if isinstance(callback, functools.partial) else callback
    function = function.__func__ if isinstance(function, types.MethodType) else function
    code = function.__code__ if isinstance(function, types.FunctionType) else None
    name = f"{code.co_name}:{code.co_firstlineno}" if code else type(function).__qualname__
    return zlib.crc32(name.encode(errors="replace")) | 1


def record_future(future: object, group: object) -> object:
    if future is not None and group is not None:
        future_groups[future] = group
    return future


def wrap_attach_method(method: Callable[..., object], backend_module: Any) -> Callable[..., object]:
    @functools.wraps(method)
    def attach_callback(future: object, callback: Callable[..., object]) -> object:
        if not callable(callback):
            return method(future, callback)
        # A subclass need not be hashable, and is never a collective's future.
        group = future_groups.get(future) if type(future) is torch._C.Future else None
        context = backend_module.record_attachment(hash_callback_code(callback), group)

        def run_callback(argument: object) -> object:
            outer_context = backend_module.exchange_callback_context(context)
            try:
                return callback(argument)
            finally:
                backend_module.exchange_callback_context(outer_context)

        return record_future(method(future, run_callback), group)

    return attach_callback


def wrap_get_future(method: Callable[..., object], backend_module: Any) -> Callable[..., object]:
    @functools.wraps(method)
    def get_future(work: object) -> object:
        return record_future(method(work), backend_module.get_collective_group(work))

    return get_future


@functools.cache
def install_wrappers(backend_module: Any) -> None:
    for name in ("then", "add_done_callback"):
        method = getattr(torch._C.Future, name)
        setattr(torch._C.Future, name, wrap_attach_method(method, backend_module))
    work_type = torch.distributed.Work
    work_type.get_future = wrap_get_future(work_type.get_future, backend_module)
