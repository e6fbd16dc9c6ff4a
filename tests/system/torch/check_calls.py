"""A torchrun script for four ranks, each of which runs these tests."""

import copy
import datetime
import os
import subprocess
import sys
import tempfile
import unittest
from collections.abc import Callable
from typing import Any

import torch
import torch.distributed as dist
from torch.distributed import checkpoint, pipelining
from torch.distributed.algorithms.ddp_comm_hooks import default_hooks, powerSGD_hook
from torch.distributed.device_mesh import DeviceMesh, init_device_mesh
from torch.distributed.fsdp import FullyShardedDataParallel, fully_shard
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.distributed.tensor import parallel
from torch.nn.parallel import DistributedDataParallel

RANK = int(os.environ["RANK"])
RANKS = range(int(os.environ["WORLD_SIZE"]))
FLOAT_TYPES = (torch.float16, torch.bfloat16, torch.float32, torch.float64)
INTEGER_TYPES = (torch.uint8, torch.int8, torch.int16, torch.int32, torch.int64)
OP = dist.ReduceOp


def generate_tensor(seed: int, *shape: int, dtype: Any = torch.float32) -> torch.Tensor:
    """The values are 0 to 3, so that reductions are exact."""
    return torch.randint(4, shape, generator=torch.Generator().manual_seed(seed)).to(dtype)


def stack_ranks(*shape: int, dtype: Any = torch.float32) -> torch.Tensor:
    return torch.stack([generate_tensor(rank, *shape, dtype=dtype) for rank in RANKS])


def check_equal(actual: object, expected: object) -> None:
    torch.testing.assert_close(actual, expected, rtol=0, atol=0)


def create_gloo_group() -> object:
    os.environ["GLOO_SOCKET_IFNAME"] = os.environ.get("GLOO_SOCKET_IFNAME") or "plane0"
    return dist.new_group(backend="gloo")


class CollectiveTest(unittest.TestCase):
    def test_reductions_of_each_type(self) -> None:
        for dtype in FLOAT_TYPES + INTEGER_TYPES + (torch.bool,):
            inputs = stack_ranks(1001, dtype=dtype)
            first, second, third, fourth = inputs
            results = [(OP.SUM, inputs.sum(0)), (OP.PRODUCT, inputs.prod(0))]
            results += [(OP.MIN, inputs.amin(0)), (OP.MAX, inputs.amax(0))]
            if dtype != torch.bool:
                results.append((OP.AVG, inputs.sum(0) / len(RANKS)))
            if dtype not in FLOAT_TYPES:
                results.append((OP.BAND, first & second & third & fourth))
                results.append((OP.BOR, first | second | third | fourth))
                results.append((OP.BXOR, first ^ second ^ third ^ fourth))
            for operation, expected in results:
                values = inputs[RANK].clone()
                dist.all_reduce(values, operation)
                check_equal(values, expected.to(dtype))

    def test_random_sums_equal_those_of_gloo(self) -> None:
        gloo = create_gloo_group()
        torch.manual_seed(RANK)
        for dtype in FLOAT_TYPES + (torch.complex64,):
            for count in (0, 1, 13, 100_003, 2_500_001):
                values = torch.randn(count, dtype=dtype)
                expected = values.clone()
                dist.all_reduce(values)
                dist.all_reduce(expected, group=gloo)
                check_equal(values, expected)

    def test_views_parameters_and_inference_tensors(self) -> None:
        inputs = stack_ranks(6, 8)
        values, expected = inputs[RANK].clone(), inputs[RANK].clone()
        expected[:, ::2] = inputs.sum(0)[:, ::2]
        dist.all_reduce(values[:, ::2])
        check_equal(values, expected)
        parameter = torch.nn.Parameter(inputs[RANK].clone().T)
        dist.broadcast(parameter, src=1)
        check_equal(parameter.data, inputs[1].T)
        with torch.inference_mode():
            values = inputs[RANK].clone().T
            dist.all_reduce(values)
        check_equal(values, inputs.sum(0).T)

    def test_queued_collectives_run_in_order(self) -> None:
        values = torch.ones(500, 500).T
        works = [dist.all_reduce(values, async_op=True) for _ in range(5)]
        check_equal(works[-1].get_future().wait(), [torch.full((500, 500), 4.0**5)])
        self.assertTrue(all(work.wait() for work in works))

    def test_sparse_and_coalesced_sums(self) -> None:
        inputs = stack_ranks(5, 3) * torch.arange(len(RANKS)).view(-1, 1, 1)
        sparse = inputs[RANK].to_sparse(1)
        dist.all_reduce(sparse)
        check_equal(sparse.to_dense(), inputs.sum(0))
        tensors = [inputs[RANK].clone(), inputs[RANK, 0].clone()]
        dist.group.WORLD.allreduce_coalesced(tensors).wait()
        check_equal(tensors, [inputs.sum(0), inputs.sum(0)[0]])

    def test_gathers_and_scatters(self) -> None:
        for dtype in (torch.bool, torch.float8_e4m3fn, torch.complex128):
            inputs = stack_ranks(2, 3, dtype=dtype)
            joined, parts = torch.empty_like(inputs), torch.empty_like(inputs)
            dist.all_gather_into_tensor(joined, inputs[RANK])
            dist.all_gather(list(parts), inputs[RANK])
            check_equal([joined, parts], [inputs, inputs])
        inputs = stack_ranks(7)
        parts, output = torch.zeros_like(inputs), torch.empty(7)
        dist.gather(inputs[RANK], list(parts) if RANK == 2 else None, dst=2)
        dist.scatter(output, list(parts.flip(0)) if RANK == 2 else None, src=2)
        check_equal(output, inputs[-1 - RANK])

    def test_reduce_and_reduce_scatter(self) -> None:
        inputs = stack_ranks(len(RANKS), 5)
        outputs = torch.empty(2, 5)
        dist.reduce_scatter_tensor(outputs[0], inputs[RANK].flatten(), OP.AVG)
        dist.reduce_scatter(outputs[1], list(inputs[RANK]), OP.MAX)
        check_equal(list(outputs), [inputs.mean(0)[RANK], inputs.amax(0)[RANK]])
        values = inputs[RANK].clone()
        dist.reduce(values, dst=3)
        check_equal(values, inputs.sum(0) if RANK == 3 else inputs[RANK])

    def test_all_to_all(self) -> None:
        inputs = stack_ranks(len(RANKS), 100_000)
        values, outputs = inputs[RANK].clone(), torch.empty_like(inputs[RANK])
        dist.all_to_all(list(outputs), list(values))
        dist.all_to_all_single(values, values)
        check_equal([values, outputs], [inputs[:, RANK]] * 2)
        # Rank r gets r rows from each rank.
        rows = stack_ranks(sum(RANKS), 2)
        output = torch.empty(RANK * len(RANKS), 2)
        dist.all_to_all_single(output, rows[RANK], [RANK] * len(RANKS), list(RANKS))
        check_equal(output, rows.split(list(RANKS), dim=1)[RANK].flatten(0, 1))

    def test_sends_and_receives(self) -> None:
        inputs, output = stack_ranks(100_000), torch.empty(100_000)
        send = dist.P2POp(dist.isend, inputs[RANK], (RANK + 1) % len(RANKS))
        receive = dist.P2POp(dist.irecv, output, (RANK - 1) % len(RANKS))
        for work in dist.batch_isend_irecv([send, receive]):
            work.wait()
        check_equal(output, inputs[RANK - 1])
        if RANK == 0:
            for _ in RANKS[1:]:
                check_equal(inputs[dist.recv(output, tag=7)], output)
        else:
            dist.send(inputs[RANK], dst=0, tag=7)

    def test_objects_and_subgroups(self) -> None:
        group, _ = dist.new_subgroups(2)
        objects = [None, None]
        dist.all_gather_object(objects, {"rank": RANK}, group)
        self.assertEqual(objects, [{"rank": RANK & 2}, {"rank": RANK | 1}])
        dist.barrier(group)
        dist.destroy_process_group(group)
        dist.broadcast_object_list(objects, src=3)
        self.assertEqual(objects, [{"rank": 2}, {"rank": 3}])


class ErrorTest(unittest.TestCase):
    def test_invalid_arguments_leave_the_group_usable(self) -> None:
        with self.assertRaisesRegex(RuntimeError, "needs integers, not Float"):
            dist.all_reduce(torch.ones(1), OP.BAND)
        with self.assertRaisesRegex(RuntimeError, "has 7 elements; expected 4 times 2"):
            dist.all_gather_into_tensor(torch.ones(7), torch.ones(2))
        with self.assertRaisesRegex(RuntimeError, "not implemented for 'Float8_e4m3fn'"):
            dist.all_reduce(torch.ones(1).to(torch.float8_e4m3fn), OP.MAX)
        dist.barrier()

    def test_other_type_on_one_rank_fails_only_that_group(self) -> None:
        group = dist.new_group()
        values = torch.ones(8, dtype=torch.int32 if RANK == 1 else torch.float32)
        with self.assertRaisesRegex(RuntimeError, "spray: ALLREDUCE of .* has failed"):
            dist.all_reduce(values, group=group)
        dist.barrier()

    def test_timeouts(self) -> None:
        groups = [dist.new_group(timeout=datetime.timedelta(seconds=3)) for _ in range(2)]
        if RANK == 0:
            with self.assertRaisesRegex(RuntimeError, "rank 1 until its timeout of 3000 ms"):
                dist.barrier(groups[0])
        if RANK == 1:
            with self.assertRaisesRegex(RuntimeError, "RECV has exceeded its timeout of 3000 ms"):
                dist.recv(torch.ones(1), src=0, group=groups[1])
        dist.barrier()

    def test_forked_child_exits_and_leaves_the_group_usable(self) -> None:
        script = (
            "import os, signal, sys, torch.distributed as dist\n"
            "dist.init_process_group('spray', store=dist.HashStore(), rank=0, world_size=1)\n"
            "if os.fork() == 0: signal.alarm(60); sys.exit(0)\n"
            "assert os.wait()[1] == 0\n"
            "dist.barrier()\n"
        )
        if RANK == 0:
            subprocess.run([sys.executable, "-c", script], check=True, timeout=100)
        dist.barrier()

    def test_host_name_that_does_not_resolve(self) -> None:
        script = (
            "import socket, torch.distributed as dist\n"
            "socket.sethostname('trainer.invalid')\n"
            "dist.init_process_group('spray', store=dist.HashStore(), rank=0, world_size=1)\n"
            "dist.barrier()\n"
        )
        if RANK == 0:
            command = ["env", "--unset=MASTER_ADDR", "--unset=GLOO_SOCKET_IFNAME", "unshare", "--uts"]
            subprocess.run([*command, sys.executable, "-c", script], check=True, timeout=100)
        dist.barrier()

    def test_new_group_ignores_the_keys_of_a_destroyed_one(self) -> None:
        for _ in range(3):
            dist.destroy_process_group()
            dist.init_process_group("spray")
            dist.barrier()


class TrainingTest(unittest.TestCase):
    def train_model(self, wrap_model: Callable[[Any], Any], is_replicated: bool = False) -> Any:
        """Returns the trained model's output. With `is_replicated` the ranks have equal inputs."""
        torch.manual_seed(0)
        layers = (torch.nn.Linear(16, 64), torch.nn.ReLU(), torch.nn.Linear(64, 16))
        model = wrap_model(torch.nn.Sequential(*layers))
        optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
        torch.manual_seed(0 if is_replicated else RANK)
        for _ in range(5):
            inputs = torch.randn(8, 16)
            optimizer.zero_grad()
            torch.nn.functional.mse_loss(model(inputs), inputs.flip(1)).backward()
            optimizer.step()
        return model(torch.ones(1, 16)).detach()

    def test_sharded_models_train_like_ddp(self) -> None:
        expected = self.train_model(DistributedDataParallel)
        grid = init_device_mesh("cpu", (2, 2), mesh_dim_names=("replicate", "shard"))
        for mesh in (DeviceMesh.from_group(dist.group.WORLD, "cpu"), grid):
            output = self.train_model(lambda model: fully_shard(model, mesh=mesh))
            torch.testing.assert_close(output, expected)
        device = torch.device("cpu")
        output = self.train_model(lambda model: FullyShardedDataParallel(model, device_id=device))
        torch.testing.assert_close(output, expected)

    def test_tensor_parallel_model_trains_like_a_local_one(self) -> None:
        mesh = init_device_mesh("cpu", (len(RANKS),))
        plan = {"0": parallel.ColwiseParallel(), "2": parallel.RowwiseParallel()}
        output = self.train_model(
            lambda model: parallel.parallelize_module(model, mesh, plan), is_replicated=True
        )
        torch.testing.assert_close(output + 0, self.train_model(copy.copy, is_replicated=True))

    def test_pipeline_gives_the_output_of_a_local_model(self) -> None:
        torch.manual_seed(0)
        layers = torch.nn.Sequential(*(torch.nn.Linear(4, 4) for _ in RANKS))
        inputs = torch.randn(8, 4)
        stage = pipelining.PipelineStage(layers[RANK], RANK, len(RANKS), torch.device("cpu"))
        schedule = pipelining.Schedule1F1B(stage, 4, loss_fn=torch.nn.functional.mse_loss)
        output = schedule.step(*([inputs] if RANK == 0 else []), target=inputs)
        if RANK == RANKS[-1]:
            torch.testing.assert_close(output, layers(inputs))

    def test_sharded_checkpoint_loads_again(self) -> None:
        mesh = init_device_mesh("cpu", (len(RANKS),))
        saved, loaded = (fully_shard(torch.nn.Linear(8, 8), mesh=mesh) for _ in range(2))
        paths = [self.enterContext(tempfile.TemporaryDirectory())]
        dist.broadcast_object_list(paths, src=0)
        checkpoint.save(saved.state_dict(), checkpoint_id=paths[0])
        checkpoint.load(loaded.state_dict(), checkpoint_id=paths[0])
        check_equal(loaded.weight.full_tensor(), saved.weight.full_tensor())

    def test_communication_hooks_give_the_results_of_gloo(self) -> None:
        def train_with_hook(group: object, hook: object) -> Any:
            def wrap_model(model: Any) -> Any:
                model = DistributedDataParallel(model, process_group=group)
                is_low_rank = hook is powerSGD_hook.powerSGD_hook
                state = powerSGD_hook.PowerSGDState(group, 1, 2) if is_low_rank else group
                model.register_comm_hook(state, hook)
                return model

            return self.train_model(wrap_model)

        gloo = create_gloo_group()
        for hook in (default_hooks.fp16_compress_hook, powerSGD_hook.powerSGD_hook):
            check_equal(train_with_hook(dist.group.WORLD, hook), train_with_hook(gloo, hook))

    def test_sparse_gradients_uneven_inputs_and_sharded_optimizer(self) -> None:
        embedding = DistributedDataParallel(torch.nn.Embedding(8, 2, sparse=True))
        embedding(torch.tensor([RANK])).sum().backward()
        expected = torch.tensor([0.25] * 8 + [0] * 8).view(8, 2)
        check_equal(embedding.module.weight.grad.to_dense(), expected)

        model = DistributedDataParallel(torch.nn.Linear(2, 2), find_unused_parameters=True)
        optimizer = ZeroRedundancyOptimizer(model.parameters(), torch.optim.SGD, lr=0.1)
        with dist.algorithms.Join([model, optimizer]):
            for _ in range(RANK + 1):
                model(torch.ones(2)).sum().backward()
                optimizer.step()
        weights = torch.empty(len(RANKS), 2, 2)
        dist.all_gather(list(weights), model.module.weight.data)
        check_equal(weights, weights[:1].expand_as(weights))


if __name__ == "__main__":
    dist.init_process_group("spray", timeout=datetime.timedelta(minutes=2))
    unittest.main(failfast=True)
