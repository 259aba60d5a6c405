"""One round of Flower's SecAgg+ on four layers: the figure that `layerfold bench --masked` is set against.

    python -m venv /tmp/flower && /tmp/flower/bin/pip install "flwr==1.42.*"
    /tmp/flower/bin/python benchmarks/flower_secagg.py

This is Flower's best case. Its own workflow and client mod call each other in one process, so the server
pays for no network, TLS, download or disk. All phones train the same layers, as SecAgg+ needs.
The server's work grows with the phones, and with the vanished ones times their neighbours.
"""

import argparse
import copy
import json
import os
import time

os.environ.update(FLWR_TELEMETRY_ENABLED="0", FLWR_DISABLE_UPDATE_CHECK="1", OMP_NUM_THREADS="1")
os.environ.update(FLWR_LOG_LEVEL="ERROR", OPENBLAS_NUM_THREADS="1")

import flwr
import numpy as np
from flwr.app import ArrayRecord, ConfigRecord, Context, RecordDict
from flwr.client.mod import secaggplus_mod
from flwr.server.compat.grid_client_proxy import GridClientProxy
from flwr.server.workflow import SecAggPlusWorkflow, constant
from flwr.supercore.task_identity import TaskIdentity

SHAPE = 4, 1_875_000
UPLOAD_STAGE = 3


def update_of(phone):
    return np.random.default_rng(phone).standard_normal(SHAPE, np.float32)


class Trainer(flwr.client.NumPyClient):
    def __init__(self, phone):
        self._phone = phone

    def fit(self, parameters, config):
        return list(update_of(self._phone)), 1, {}


def client_of(context: Context):
    return Trainer(context.node_id).to_client()


def context_of(node):
    return Context(1, node, {}, RecordDict(), {})


class Phones:
    """Stands in for the grid. Those that vanish do so after sharing their keys, when they would train."""

    def __init__(self, count, vanishing):
        self.all, self.staying = range(2, 2 + count), range(2 + vanishing, 2 + count)
        self._app = flwr.client.ClientApp(client_of, [secaggplus_mod])
        self._contexts = {phone: context_of(phone) for phone in self.all}
        self.stages = self.core_s = self.upload_bytes = 0

    def send_and_receive(self, messages, timeout=None):
        began_s, self.stages = time.process_time(), self.stages + 1
        online = self.all if self.stages < UPLOAD_STAGE else self.staying
        replies = [
            self._app(copy.deepcopy(message), self._contexts[phone])
            for message in messages
            if (phone := message.metadata.dst_node_id) in online
        ]
        if self.stages == UPLOAD_STAGE:
            self.upload_bytes = sum(each.count_bytes() for each in replies[0].content.values())
        self.core_s += time.process_time() - began_s
        return replies


class Checked(flwr.server.strategy.FedAvg):
    def aggregate_fit(self, server_round, results, failures):
        """Every result holds the mean already, so averaging them again is left out."""
        self.mean = np.stack(flwr.common.parameters_to_ndarrays(results[0][1].parameters))
        return results[0][1].parameters, {}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--phones", type=int, default=40)
    parser.add_argument("--shares", type=int, default=11, help="a phone and its neighbours")
    parser.add_argument("--vanish", type=float, default=0.15)
    options = parser.parse_args()
    TaskIdentity.run_id = TaskIdentity.node_id = TaskIdentity.task_id = 1
    phones, strategy = Phones(options.phones, round(options.vanish * options.phones)), Checked()
    context = flwr.server.LegacyContext(context_of(1), strategy=strategy)
    context.state[constant.MAIN_CONFIGS_RECORD] = ConfigRecord({constant.Key.CURRENT_ROUND: 1})
    context.state[constant.MAIN_PARAMS_RECORD] = ArrayRecord([np.zeros(1, np.float32)])
    for phone in phones.all:
        context.client_manager.register(GridClientProxy(phone, phones, 1))
    began_s = time.process_time()
    SecAggPlusWorkflow(options.shares, options.shares // 2 + 1, max_weight=1)(phones, context)
    server_s, counted = time.process_time() - began_s - phones.core_s, len(phones.staying)
    figures = {
        "flower": flwr.__version__,
        "counted": counted,
        "times_online": phones.stages,
        "upload_mb": round(phones.upload_bytes / 1e6, 1),
        "server_core_ms_an_update": round(1000 * server_s / counted),
        "phone_core_ms": round(1000 * phones.core_s / counted),
        "verified": np.allclose(strategy.mean, sum(map(update_of, phones.staying)) / counted, atol=1e-4),
    }
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
