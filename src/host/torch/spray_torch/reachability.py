"""Decides whether a callback can call a collective, from the objects that it can reach.

The answer is False only if every reachable object is known to call none.
"""

import builtins
import dis
import functools
import gc
import importlib
import sys
import types
import weakref
from collections.abc import Iterable

import torch
import torch.distributed as dist

# Bounds the time of an attachment.
MAX_OBJECT_COUNT = 10_000

# Subclasses, such as DTensor, can call collectives.
LEAF_TYPES = frozenset(
    (type(None), bool, int, float, str, bytes, types.CodeType)
    + (torch.Tensor, torch.nn.Parameter, torch.dtype, torch.device, torch.Size, dist.GradBucket)
)
LEAF_FUNCTIONS = (dist.send, dist.recv, dist.isend, dist.irecv, dist.get_rank, dist.get_world_size)
# These reach objects to which the garbage collector knows no reference.
OPAQUE_TYPES = (weakref.ref, weakref.ProxyType, weakref.CallableProxyType, types.FrameType)
REFLECTIVE_FUNCTIONS = (eval, exec, getattr, globals, __import__, importlib.import_module)
REFLECTIVE_ATTRIBUTES = frozenset(("backward", "modules", "__globals__"))

GlobalPath = tuple[str, ...]  # A global variable and the attributes that are loaded from it.


class UnknownObjectError(Exception):
    """The callback can reach an object whose behavior is unknown."""


def is_standard_module(name: str | None) -> bool:
    return name is not None and name.partition(".")[0] in sys.stdlib_module_names


@functools.lru_cache(maxsize=1024)
def list_global_paths(code: types.CodeType) -> tuple[GlobalPath, ...]:
    paths: list[GlobalPath] = []
    is_path_open = False
    for instruction in dis.get_instructions(code):
        is_attribute = instruction.opname in ("LOAD_ATTR", "LOAD_METHOD")
        if instruction.opname == "IMPORT_NAME" or (is_attribute and instruction.argval in REFLECTIVE_ATTRIBUTES):
            raise UnknownObjectError
        if instruction.opname in ("LOAD_GLOBAL", "LOAD_NAME"):
            paths.append((instruction.argval,))
            is_path_open = True
        elif is_attribute and is_path_open:
            paths[-1] += (instruction.argval,)
        else:
            is_path_open = False
    for constant in code.co_consts:
        if isinstance(constant, types.CodeType):
            paths += list_global_paths(constant)
    return tuple(paths)


def resolve_path(function: types.FunctionType, path: GlobalPath) -> object:
    """Follows `path` as long as it names members of modules."""
    namespace = function.__globals__ if path[0] in function.__globals__ else vars(builtins)
    for name in path:
        if name not in namespace:
            raise UnknownObjectError
        value = namespace[name]
        if not isinstance(value, types.ModuleType):
            break
        namespace = vars(value)
    return value


def list_referents(value: object) -> Iterable[object]:
    value_type = type(value)
    if value_type in LEAF_TYPES:
        return getattr(value, "__dict__", {}).values()  # A tensor can have attributes.
    if any(value is function for function in LEAF_FUNCTIONS):
        return ()
    if issubclass(value_type, OPAQUE_TYPES) or any(value is function for function in REFLECTIVE_FUNCTIONS):
        raise UnknownObjectError
    if isinstance(value, types.FunctionType):
        referents: list[object] = [value.__closure__, value.__defaults__, value.__kwdefaults__, vars(value)]
        if not is_standard_module(value.__globals__.get("__name__")):
            referents += (resolve_path(value, path) for path in list_global_paths(value.__code__))
        return referents
    if isinstance(value, types.BuiltinFunctionType):
        is_tensor_function = getattr(torch._C._VariableFunctions, value.__name__, None) is value
        if is_tensor_function or value.__module__ is None or is_standard_module(value.__module__):
            return () if is_tensor_function else (value.__self__,)
    elif isinstance(value, types.ModuleType):
        if is_standard_module(value.__name__):
            return ()
    elif isinstance(value, type):
        if value in LEAF_TYPES or is_standard_module(value.__module__):
            return ()
    elif is_standard_module(value_type.__module__) and value_type.__name__ != "PyCapsule":
        return gc.get_referents(value)
    raise UnknownObjectError


def can_call_collective(callback: object) -> bool:
    visited: dict[int, object] = {}  # Holds each object, so that its id stays unique.
    pending = [callback]
    try:
        while pending and len(visited) + len(pending) <= MAX_OBJECT_COUNT:
            value = pending.pop()
            if id(value) not in visited:
                visited[id(value)] = value
                pending += list_referents(value)
    except UnknownObjectError:
        return True
    return bool(pending)
