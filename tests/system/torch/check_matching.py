"""A torchrun script for four ranks: overlapping tensors, layouts, mismatches and callbacks."""

import concurrent.futures
import contextlib
import datetime
import itertools
import logging
import threading
import time
import types
import unittest
from collections.abc import Callable
from typing import Any

import torch
import torch.distributed as dist
from check_calls import FLOAT_TYPES, OP, RANK, RANKS, check_equal, create_gloo_group, stack_ranks
from torch.distributed.algorithms.ddp_comm_hooks import powerSGD_hook
from torch.nn.parallel import DistributedDataParallel

COUNT = 200_000  # Each part takes several lanes.


def view_bytes(tensor: torch.Tensor) -> torch.Tensor:
    """The bits of a computed NaN depend on the compiler's order of operands, also in Gloo."""
    if tensor.is_floating_point():
        tensor = tensor.masked_fill(tensor.isnan(), torch.nan)
    return tensor.contiguous().view(torch.uint8)


def make_complete_future() -> Any:
    future: Any = torch.futures.Future()
    future.set_result(None)
    return future


class OverlapTest(unittest.TestCase):
    def test_all_gather_into_one_scratch_tensor(self) -> None:
        inputs = stack_ranks(COUNT)
        for _ in range(5):
            outputs = list(torch.empty_like(inputs)) if RANK == 0 else [torch.empty(COUNT)] * 4
            dist.all_gather(outputs, inputs[RANK])
            check_equal(outputs, list(inputs) if RANK == 0 else [inputs[-1]] * 4)

    def test_input_at_any_offset_of_the_output(self) -> None:
        inputs = stack_ranks(COUNT)
        for offset in (RANK * COUNT, (RANK + 1) % 4 * COUNT, COUNT // 3):
            output = torch.empty(4 * COUNT)
            part = output[offset : offset + COUNT].copy_(inputs[RANK])
            dist.all_gather_into_tensor(output, part)
            check_equal(output, inputs.flatten())
            part.copy_(inputs[RANK])
            dist.gather(part, list(output.view(4, -1)) if RANK == 2 else None, dst=2)
            check_equal(output if RANK == 2 else part, inputs.flatten() if RANK == 2 else inputs[RANK])

    def test_output_at_any_offset_of_the_input(self) -> None:
        inputs = stack_ranks(4, COUNT)
        for offset in (RANK * COUNT, (RANK + 1) % 4 * COUNT, COUNT // 3):
            values = inputs[RANK].flatten().clone()
            part = values[offset : offset + COUNT]
            dist.reduce_scatter_tensor(part, values)
            check_equal(part, inputs.sum(0)[RANK])
            values.copy_(inputs[RANK].flatten())
            dist.scatter(part, list(values.view(4, -1)) if RANK == 1 else None, src=1)
            check_equal(part, inputs[1, RANK])

    def test_all_to_all_in_place(self) -> None:
        inputs = stack_ranks(4, COUNT)
        for shift in (0, 0, 1):
            parts = list(inputs[RANK].clone())
            outputs = parts[shift:] + parts[:shift]
            dist.all_to_all(outputs, parts)
            check_equal(outputs, list(inputs[:, RANK]))

    def test_coalesced_output_that_is_the_next_input(self) -> None:
        inputs = stack_ranks(2, 5)
        outputs = torch.empty(2, 4, 5)
        outputs[0, 3] = inputs[RANK, 1]
        dist.group.WORLD.allgather_into_tensor_coalesced(
            list(outputs), [inputs[RANK, 0], outputs[0, 3]]
        ).wait()
        check_equal(outputs, inputs.transpose(0, 1))

    def test_coalesced_outputs_are_written_in_the_order_of_their_lists(self) -> None:
        inputs = stack_ranks(2, 100)
        outputs = [list(pair) for pair in torch.empty_like(inputs)]
        outputs[0][1] = outputs[1][0]
        dist.group.WORLD.allgather_coalesced(outputs, list(inputs[RANK])).wait()
        expected = inputs.clone()
        expected[0, 1] = inputs[1, 0]
        check_equal(outputs, [list(pair) for pair in expected])

    def test_output_with_a_stride_of_zero(self) -> None:
        inputs = stack_ranks(5)
        values = inputs[RANK].clone().expand(3, 5)
        dist.all_reduce(values)
        check_equal(values, inputs.sum(0).expand(3, 5))
        values = inputs[RANK].clone().expand(3, 5)
        dist.broadcast(values, src=2)
        check_equal(values, inputs[2].expand(3, 5))


class ReductionTest(unittest.TestCase):
    def test_layouts_and_special_values_give_the_bytes_of_gloo(self) -> None:
        gloo = create_gloo_group()
        torch.manual_seed(RANK)
        special_values = torch.tensor([0.0, -0.0, torch.nan, torch.inf, -torch.inf, 1])
        for dtype in FLOAT_TYPES:
            tensors = [torch.randn(50, 70).T, torch.randn(3, 700, 90).permute(2, 0, 1)]
            tensors.append(torch.randn(2, 16, 8, 8).to(memory_format=torch.channels_last))
            tensors.append(special_values[torch.randint(6, (1001,))])
            for tensor, operation in itertools.product(tensors, (OP.SUM, OP.AVG, OP.PRODUCT, OP.MIN, OP.MAX)):
                with self.subTest(dtype=dtype, operation=operation, shape=tensor.shape):
                    values, expected = tensor.to(dtype).clone(), tensor.to(dtype).clone()
                    dist.all_reduce(values, operation)
                    dist.all_reduce(expected, operation, gloo)
                    check_equal(view_bytes(values), view_bytes(expected))
        values, expected = (stack_ranks(100, dtype=torch.bool)[RANK] for _ in range(2))
        dist.all_reduce(values)
        dist.all_reduce(expected, group=gloo)
        check_equal(view_bytes(values), view_bytes(expected))

    def test_boolean_sum_into_a_tensor_with_gaps(self) -> None:
        values = torch.ones(3, 4, dtype=torch.bool)
        values[1, 0] = False
        dist.all_reduce(values[:, 0])
        self.assertEqual(values[:, 0].tolist(), [True, False, True])

    def test_ranks_may_differ_in_their_layouts(self) -> None:
        for size, transposed_ranks in itertools.product((3, 700), ({0}, {1, 2}, {0, 1, 2})):
            inputs = stack_ranks(size, size)
            values = inputs[RANK].T.contiguous().T if RANK in transposed_ranks else inputs[RANK].clone()
            dist.all_reduce(values)
            check_equal(values, inputs.sum(0))

    def test_unsigned_types(self) -> None:
        for dtype, bit_count in ((torch.uint16, 16), (torch.uint32, 32), (torch.uint64, 64)):
            inputs = [1, 2, 1 << bit_count - 1, 5]
            results = [(OP.SUM, sum(inputs)), (OP.AVG, sum(inputs) // 4), (OP.PRODUCT, 0)]
            results += [(OP.MIN, 1), (OP.MAX, inputs[2]), (OP.BXOR, inputs[2] + 6)]
            for operation, expected in results:
                values = torch.tensor([inputs[RANK]] * 9, dtype=dtype)
                dist.all_reduce(values, operation)
                self.assertEqual(values.tolist(), [expected] * 9)

    def test_sparse_sums_of_each_type(self) -> None:
        for dtype in FLOAT_TYPES + (torch.int8, torch.bool):
            inputs = stack_ranks(6, dtype=dtype)
            sparse = inputs[RANK].to_sparse()
            dist.all_reduce(sparse)
            check_equal(sparse.to_dense(), inputs.sum(0).to(dtype))

    def test_pytorch_admits_only_gloo_to_monitored_barrier(self) -> None:
        with self.assertRaisesRegex(ValueError, "only implemented for GLOO"):
            dist.monitored_barrier()
        dist.group.WORLD.monitored_barrier()


class MismatchTest(unittest.TestCase):
    def check_failure(self, call: Callable[[Any], object], ranks: range = RANKS) -> None:
        """The calls of `ranks` must fail before the timeout."""
        group = dist.new_group(timeout=datetime.timedelta(minutes=1))
        dist.barrier(group)
        dist.barrier()
        if RANK in ranks:
            with self.assertRaisesRegex(RuntimeError, "has failed") as context:
                call(group)
            self.assertNotIn("its timeout of", str(context.exception))
        else:
            call(group)
        dist.barrier()
        dist.destroy_process_group(group)

    def test_differing_roots_fail_every_rank(self) -> None:
        values = torch.ones(10)
        self.check_failure(lambda group: dist.broadcast(values, RANK, group))
        self.check_failure(lambda group: dist.scatter(values, [values] * 4, RANK, group))
        self.check_failure(lambda group: dist.gather(values, None, (RANK + 1) % 4, group))

    def test_receive_of_another_type_or_size(self) -> None:
        for buffer in (torch.ones(4, dtype=torch.int32), torch.ones(5), torch.ones(2).double()):
            for source in (0, None):

                def transfer_values(group: Any) -> None:
                    if RANK == 0:
                        dist.isend(torch.ones(4), 1, group)
                    elif RANK == 1:
                        dist.recv(buffer, source, group)

                self.check_failure(transfer_values, range(1, 2))

    def test_output_that_cannot_hold_its_result(self) -> None:
        values = torch.ones(1).expand(4) if RANK == 1 else torch.arange(4.0)

        def broadcast_values(group: Any) -> None:
            work = dist.broadcast(values, 0, group, async_op=True)
            if RANK == 1:
                work.wait()

        self.check_failure(broadcast_values, range(1, 2))


class CallbackTest(unittest.TestCase):
    def start_sum(self, value: float, group: Any = None) -> Any:
        return dist.all_reduce(torch.tensor([value]), group=group, async_op=True).get_future()

    def test_powersgd_with_several_buckets_keeps_the_replicas_equal(self) -> None:
        torch.manual_seed(0)
        layers = torch.nn.Sequential(*(torch.nn.Linear(512, 512) for _ in range(4)))
        model = DistributedDataParallel(layers, bucket_cap_mb=1)
        state = powerSGD_hook.PowerSGDState(None, start_powerSGD_iter=2)
        model.register_comm_hook(state, powerSGD_hook.powerSGD_hook)
        optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
        torch.manual_seed(RANK)
        for _ in range(20):
            inputs = torch.randn(8, 512)
            optimizer.zero_grad()
            torch.nn.functional.mse_loss(model(inputs), inputs).backward()
            optimizer.step()
        weights = torch.nn.utils.parameters_to_vector(model.parameters()).detach()
        expected = weights.clone()
        dist.broadcast(expected, src=0)
        check_equal(weights, expected)

    def test_order_is_the_same_whether_or_not_the_future_was_complete(self) -> None:
        for is_attached_late in (False, True):
            time.sleep(0.1 if RANK == 0 else 0)
            future = self.start_sum(1)
            others = [self.start_sum(10)] if is_attached_late else []
            if RANK == 0:
                future.wait()
            result = future.then(lambda _: self.start_sum(100).wait())
            others.append(self.start_sum(1000))
            self.assertEqual([result.wait()[0].item(), others[-1].wait()[0].item()], [400, 4000])

    def test_nested_callbacks_precede_the_next_collective(self) -> None:
        def start_inner_sum(_: Any) -> Any:
            return [self.start_sum(10).then(lambda _: self.start_sum(100).wait())]

        for late_rank in RANKS:
            time.sleep(0.02 if RANK == late_rank else 0)
            outer = self.start_sum(1).then(start_inner_sum)
            last = self.start_sum(1000)
            self.assertEqual([outer.wait()[0].wait()[0].item(), last.wait()[0].item()], [400, 4000])

    def test_futures_without_callbacks_delay_no_call(self) -> None:
        token = torch.zeros(1)
        if RANK != 0:
            dist.recv(token, 0)
        futures = [self.start_sum(value) for value in (1, 10, 100)]
        for rank in RANKS[1:] if RANK == 0 else ():
            dist.send(token, rank)
        self.assertEqual([future.wait()[0].item() for future in futures], [4, 40, 400])

    def test_future_of_another_thread_has_the_same_order(self) -> None:
        time.sleep(0.1 if RANK == 0 else 0)
        with concurrent.futures.ThreadPoolExecutor() as executor:
            future = executor.submit(self.start_sum, 1).result()
        if RANK == 0:
            future.wait()
        result = future.then(lambda _: self.start_sum(100).wait())
        last = self.start_sum(1000)
        self.assertEqual([result.wait()[0].item(), last.wait()[0].item()], [400, 4000])

    def test_callback_of_another_group_may_depend_on_a_later_collective(self) -> None:
        group = dist.new_group()
        if RANK != 0:
            dist.barrier()
        future = self.start_sum(1, group).then(lambda result: result.value())
        if RANK == 0:
            dist.barrier()
        self.assertEqual(future.wait()[0].item(), 4)

    def test_receive_callback_without_a_collective_may_depend_on_a_later_one(self) -> None:
        token, value = torch.zeros(1), torch.ones(1)
        logger = logging.getLogger("training")
        if RANK == 0:
            future = dist.irecv(token, 1).get_future().then(lambda _: logger.info("received"))
        dist.all_reduce(value)
        if RANK == 1:
            dist.send(token, 0)
        if RANK == 0:
            future.wait()
        self.assertEqual(value.item(), 4)

    def test_callback_in_a_module_with_a_standard_name_precedes_the_next_collective(self) -> None:
        module: Any = types.ModuleType("chunk")
        module.start_sum = self.start_sum
        time.sleep(0.1 if RANK == 0 else 0)
        future = self.start_sum(1)
        if RANK == 0:
            future.wait()
        result = future.then(lambda _: module.start_sum(100).wait())
        last = self.start_sum(1000)
        self.assertEqual([result.wait()[0].item(), last.wait()[0].item()], [400, 4000])

    def test_wait_all_accepts_a_generator(self) -> None:
        futures: Any = (self.start_sum(value) for value in (1, 10, 100))
        results = torch.futures.wait_all(futures)
        self.assertEqual([result[0].item() for result in results], [4, 40, 400])

    def test_two_callbacks_may_use_a_group_each(self) -> None:
        groups = [None, dist.new_group()]
        time.sleep(0.1 if RANK == 0 else 0)
        futures = [self.start_sum(1, group) for group in groups]
        first = futures[0].then(lambda _: self.start_sum(10, groups[0]).wait())
        second = futures[1].then(lambda _: self.start_sum(100, groups[1]).wait())
        self.assertEqual([first.wait()[0].item(), second.wait()[0].item()], [40, 400])

    def test_callback_may_wait_for_another_that_calls_a_collective(self) -> None:
        time.sleep(0.1 if RANK == 0 else 0)
        earlier = self.start_sum(1)
        result = self.start_sum(10).then(lambda _: self.start_sum(100).wait())
        self.assertEqual(earlier.then(lambda _: result.wait()).wait()[0].item(), 400)

    def test_receive_callback_that_a_collective_has_passed_fails_the_group(self) -> None:
        group, token = dist.new_group(), torch.zeros(1)
        if RANK == 0:
            future = dist.irecv(token, 1).get_future().then(lambda _: self.start_sum(1, group).wait())
        dist.barrier(group)
        dist.barrier()
        if RANK == 1:
            dist.send(token, 0)
        if RANK == 0:
            with self.assertRaisesRegex(RuntimeError, "in an order that can differ"):
                future.wait()
        dist.barrier()

    def test_chained_callback_beside_a_waiting_one_fails_the_group(self) -> None:
        group, token = dist.new_group(), torch.zeros(1)
        if RANK == 0:
            has_called, may_return = threading.Event(), threading.Event()

            def call_and_wait(_: Any) -> None:
                dist.barrier(group)
                has_called.set()
                may_return.wait(60)

            leading = dist.irecv(token, 1, tag=1).get_future().then(call_and_wait)
            trailing = dist.irecv(token, 1, tag=2).get_future()
            dist.send(token, 1)
            self.assertTrue(has_called.wait(60))
            results = [
                future.then(lambda _: dist.barrier(group)) for future in (trailing, leading)
            ]
            dist.send(token, 1)
            trailing.wait()
            may_return.set()
            with self.assertRaisesRegex(RuntimeError, "in an order that can differ"):
                results[0].wait()
        elif RANK == 1:
            dist.recv(token, 0)
            dist.send(token, 0, tag=1)
            dist.barrier(group)
            dist.recv(token, 0)
            dist.send(token, 0, tag=2)
        else:
            dist.barrier(group)
        dist.barrier()

    def test_callbacks_without_a_known_order_fail_the_group(self) -> None:
        group, token = dist.new_group(), torch.zeros(1)
        if RANK != 0:
            dist.recv(token, 0)
        futures = [self.start_sum(value, group) for value in (1, 10)]
        if RANK == 0:
            results = [future.then(lambda _: self.start_sum(100, group).wait()) for future in futures]
            for rank in RANKS[1:]:
                dist.send(token, rank)
            for result in results:
                with self.assertRaisesRegex(RuntimeError, "in an order that can differ"):
                    result.wait()
        dist.barrier()


class LateCallbackTest(unittest.TestCase):
    """A collective passes a callback on rank 0, which the other ranks need not do."""

    def setUp(self) -> None:
        self.group, self.token = dist.new_group(), torch.zeros(1)
        self.wrong_sums: list[tuple[int, object]] = []
        self.call_results: list[bool] = []

    def check_sum(self, value: int) -> None:
        total = torch.tensor([value])
        try:
            dist.all_reduce(total, group=self.group)
        except RuntimeError:
            self.call_results.append(False)
            return
        self.call_results.append(True)
        if total.item() != 4 * value:
            self.wrong_sums.append((value, total.item()))

    def start_late_future(self) -> Any:
        """It is complete at once, except on rank 0."""
        if RANK == 0:
            return dist.irecv(self.token, 1).get_future()
        return make_complete_future()

    def finish_late_future(self, result: Any) -> None:
        dist.barrier()
        if RANK == 1:
            dist.send(self.token, 0)
        result.wait()
        dist.barrier()
        self.assertEqual(self.wrong_sums, [])

    def test_two_different_callbacks_are_not_swapped(self) -> None:
        result = self.start_late_future().then(lambda _: self.check_sum(1))
        make_complete_future().add_done_callback(lambda _: self.check_sum(100))
        self.finish_late_future(result)

    def test_callback_of_the_groups_own_future_is_not_swapped(self) -> None:
        future = dist.barrier(self.group, async_op=True).get_future()
        result = self.start_late_future().then(lambda _: self.check_sum(1))
        future.then(lambda _: self.check_sum(100)).wait()
        self.finish_late_future(result)

    def test_slow_callback_of_the_groups_own_future_is_not_swapped(self) -> None:
        """Rank 0's futures complete after the attachments, and its first callback is passed."""
        has_second_returned = threading.Event()

        def call_first(_: Any) -> None:
            if RANK == 0:
                has_second_returned.wait(60)
            self.check_sum(1)

        if RANK != 0:
            dist.recv(self.token, 0)
        futures = [dist.barrier(self.group, async_op=True).get_future() for _ in range(2)]
        if RANK != 0:
            futures[1].wait()
            futures[0].wait()
        results = [futures[0].then(call_first), futures[1].then(lambda _: self.check_sum(100))]
        for rank in RANKS[1:] if RANK == 0 else ():
            dist.send(self.token, rank)
        results[1].wait()
        has_second_returned.set()
        results[0].wait()
        self.assertEqual(self.wrong_sums, [])

    def test_callbacks_of_one_loop_are_not_swapped(self) -> None:
        futures = {1: self.start_late_future(), 100: make_complete_future()}
        results = [
            future.then(lambda _, value=value: self.check_sum(value))
            for value, future in futures.items()
        ]
        self.finish_late_future(results[0])

    def test_callback_that_is_chained_to_a_passed_one_is_not_swapped(self) -> None:
        passed = self.start_late_future().then(lambda _: None)
        self.check_sum(10)
        self.assertEqual(self.call_results, [True])
        result = passed.then(lambda _: self.check_sum(1))
        self.check_sum(100)
        self.finish_late_future(result)

    def test_direct_call_after_a_late_send_is_not_swapped(self) -> None:
        if RANK == 0:
            result = dist.irecv(self.token, 1).get_future().then(lambda _: self.check_sum(1))
        else:
            if RANK == 1:
                time.sleep(2)  # Rank 0 has then passed its callback.
                dist.send(self.token, 0)
            self.check_sum(1)
        self.check_sum(100)
        if RANK == 0:
            result.wait()
        self.assertEqual(self.wrong_sums, [])

    def test_callbacks_may_call_collectives_beside_a_passed_one(self) -> None:
        result = self.start_late_future().then(lambda _: None)
        for value in (1, 10, 100):
            make_complete_future().then(lambda _, value=value: self.check_sum(value))
        self.finish_late_future(result)
        self.assertEqual(self.call_results, [True] * 3)

    def test_ranks_may_differ_in_the_callbacks_of_the_groups_own_futures(self) -> None:
        def call_sum(_: Any) -> None:
            self.check_sum(1)

        result = self.start_late_future().then(lambda _: None)
        future = dist.barrier(self.group, async_op=True).get_future()
        if RANK >= 2:
            future.wait()
        callback = call_sum if RANK else lambda _: self.check_sum(1)
        future.then(callback).then(callback).wait()
        self.finish_late_future(result)
        self.assertEqual(self.call_results, [True] * 2)

    def test_collective_that_passes_a_receive_callback_has_no_wrong_sum(self) -> None:
        """Rank 0's message arrives only after its all-reduce. The other ranks' callbacks ran first."""
        group, token = dist.new_group(), torch.zeros(1)
        first, second = torch.tensor([1]), torch.tensor([100])
        if RANK == 0:
            future = dist.irecv(token, 1).get_future()
        else:
            future = torch.futures.Future()
            future.set_result(None)
        result = future.then(lambda _: dist.all_reduce(first, group=group))
        if RANK == 0:
            with contextlib.suppress(RuntimeError):
                dist.all_reduce(second, group=group)
        dist.barrier()
        if RANK == 1:
            dist.send(token, 0)
        with contextlib.suppress(RuntimeError):
            result.wait()
        dist.barrier()
        self.assertIn((second if RANK == 0 else first).item(), (400, 100) if RANK == 0 else (4, 1))


class KnownIssueCallbackTest(unittest.TestCase):
    @unittest.expectedFailure
    def test_direct_call_beside_a_passed_callback_matches_one_in_a_callback(self) -> None:
        group, token, total = dist.new_group(), torch.zeros(1), torch.ones(1)
        with contextlib.suppress(RuntimeError):
            if RANK == 0:
                result = dist.irecv(token, 1).get_future().then(lambda _: None)
                dist.all_reduce(total, group=group)
            else:
                make_complete_future().then(lambda _: dist.all_reduce(total, group=group)).wait()
        if RANK == 1:
            dist.send(token, 0)
        if RANK == 0:
            result.wait()
        dist.barrier()
        self.assertEqual(total.item(), 4)

    @unittest.expectedFailure
    def test_direct_call_before_the_send_has_no_wrong_sum(self) -> None:
        """Only the callback's code differs from a program that must succeed."""
        group, token = dist.new_group(), torch.zeros(1)
        first, second = torch.tensor([1]), torch.tensor([100])
        if RANK == 0:
            future = dist.irecv(token, 1).get_future()
            result = future.then(lambda _: dist.all_reduce(first, group=group))
        with contextlib.suppress(RuntimeError):
            dist.all_reduce(second if RANK == 0 else first, group=group)
        dist.barrier()
        if RANK == 1:
            dist.send(token, 0)
        if RANK == 0:
            with contextlib.suppress(RuntimeError):
                result.wait()
        dist.barrier()
        self.assertIn((second if RANK == 0 else first).item(), (400, 100) if RANK == 0 else (4, 1))


if __name__ == "__main__":
    dist.init_process_group("spray", timeout=datetime.timedelta(minutes=2))
    unittest.main(failfast=True)
