"""Hosts, their ports and the cuts between them, in place of the sockets under `Peers`."""

import asyncio
import errno
from collections import defaultdict
from urllib.parse import urlsplit

from tests.simulation.loop import PROCESS, Process

NODE_PORT, CLIENT_PORT, PEER_PORT = PORTS = 7400, 7401, 7402


class Program(Process):
    """A process on one host. Its kernel takes connections while it is frozen."""

    def __init__(self, network, host):
        super().__init__()
        self.network, self.host = network, host
        self.has_ended = False
        self.callers = {}

    def listen(self, port, answer):
        self.network.listeners[self.host, port] = self, answer

    def thaw(self):
        if not self.has_ended:
            self.resume()

    def end(self):
        self.paused = self.has_ended = True
        listeners = self.network.listeners
        for address in [address for address, (program, _) in listeners.items() if program is self]:
            del listeners[address]
        for waiting in self.callers:
            if not waiting.done():
                waiting.set_result(None)


class Network:
    def __init__(self, rng):
        self._rng, self.slowest_s = rng, rng.choice([0.001, 0.01, 0.03])
        self.listeners = {}
        self.cuts = set()
        """Each is two hosts and a port. Packets to and from that port are dropped."""

    def cut(self, one, other, ports=PORTS):
        self.cuts |= {(*pair, port) for pair in ((one, other), (other, one)) for port in ports}

    def delay_s(self, source, target):
        return 0.0002 if source == target else self._rng.uniform(0.2, 1) * self.slowest_s

    async def travel(self, host, port):
        source = PROCESS.get().host
        await asyncio.sleep(self.delay_s(source, host))
        if (source, host, port) in self.cuts:
            await asyncio.Future()

    async def connect(self, host, port):
        await self.travel(host, port)
        if not (listener := self.listeners.get((host, port))):
            raise ConnectionRefusedError(errno.ECONNREFUSED, "Connection refused")
        return listener

    async def exchange(self, listener, host, port, *request):
        """A frozen program still carries the request out when it thaws, though the caller has gone."""
        (program, answer), waiting = listener, asyncio.get_running_loop().create_future()

        async def serve():
            found = await answer(*request)
            if not waiting.done():
                waiting.set_result(found)

        await self.travel(host, port)
        found = None
        if not program.has_ended:
            program.callers[waiting] = None
            program.start(serve())
            try:
                found = await waiting
            finally:
                del program.callers[waiting]
        await self.travel(host, port)
        if found is None:
            raise ConnectionResetError(errno.ECONNRESET, "Connection reset by peer")
        return found


class Calls:
    """As the product's. Each new connection to an etcd port first needs the word of its node."""

    def __init__(self, _, vouch):
        self._vouch, self._kept = vouch, defaultdict(list)

    async def ask(self, url, body, headers, must_vouch):
        network, to = PROCESS.get().network, urlsplit(url)
        kept = self._kept[to.netloc]
        kept[:] = [one for one in kept if not one[0][0].has_ended]
        listener, is_vouched = kept.pop() if kept else (await network.connect(to.hostname, to.port), False)
        if must_vouch and not is_vouched:
            is_vouched = await self._vouch(f"http://{to.netloc}")
        answer = await network.exchange(listener, to.hostname, to.port, to.path, body, headers)
        kept.append((listener, is_vouched))
        return answer

    def close(self):
        self._kept.clear()
