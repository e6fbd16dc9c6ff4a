"""Reports the callbacks of the back end's futures to callback_order.cpp.

PyTorch has no hook for an attachment, so this module wraps the functions that attach one.
"""

import functools
import weakref
from collections.abc import Callable
from typing import Any, NamedTuple

import torch

from spray_torch import _backend  # type: ignore[attr-defined]
from spray_torch.reachability import can_call_collective

Callback = Callable[[Any], object]


class FutureSource(NamedTuple):
    origin: object  # A FutureOrigin.
    has_unchecked_value: bool  # The value can hold an object that calls a collective.


# The futures that `then` and `collect_all` have derived from those of the back end.
derived_futures: "weakref.WeakKeyDictionary[Any, FutureSource]" = weakref.WeakKeyDictionary()


def count_attachment(future: Any) -> FutureSource | None:
    """Returns None if `future` is complete, or if another source than the back end completes it."""
    if future.done():
        return None
    origin = _backend.count_attachment(future)
    return derived_futures.get(future) if origin is None else FutureSource(origin, False)


def wrap_attachment(attach: Callable[[Any, Callback], Any]) -> Callable[[Any, Callback], Any]:
    @functools.wraps(attach)
    def attach_in_order(future: Any, callback: Callback) -> Any:
        source = count_attachment(future)
        if source is None:
            # An earlier callback may complete the future, which would run this one in its position.
            if not future.done() and can_call_collective(callback):
                _backend.wait_for_thread_callbacks()
            return attach(future, callback)
        is_ordered = source.has_unchecked_value or can_call_collective(callback)
        if not is_ordered:
            result = attach(future, callback)
        elif future not in derived_futures:
            result = attach(future, _backend.order_callback(source.origin, callback))
        else:
            # The thread that completes `future` may have yet to run a callback that precedes this one.
            ordered_callback = _backend.order_callback(source.origin, callback)
            result = attach(_backend.make_relay_future(future), lambda _: ordered_callback(future))
        if result is not None:
            derived_futures[result] = FutureSource(source.origin, is_ordered)
        return result

    return attach_in_order


def wrap_collection(collect_all: Callable[[list[Any]], Any]) -> Callable[[list[Any]], Any]:
    @functools.wraps(collect_all)
    def collect_in_order(futures: list[Any]) -> Any:
        sources = [count_attachment(future) for future in futures if isinstance(future, torch._C.Future)]
        result = collect_all(futures)
        if origins := [source.origin for source in sources if source is not None]:
            has_unchecked_value = any(source is not None and source.has_unchecked_value for source in sources)
            derived_futures[result] = FutureSource(origins[0], has_unchecked_value)
        return result

    return collect_in_order


@functools.cache
def install_wrappers() -> None:
    for name in ("then", "add_done_callback"):
        setattr(torch._C.Future, name, wrap_attachment(getattr(torch._C.Future, name)))
    torch._C._collect_all = wrap_collection(torch._C._collect_all)
