"""With two clusters in one Kubernetes, each in its own namespace, the total loss of one pages nobody.

Needs prometheus and .tools/kubernetes. About 2 minutes. Two real clusters are scraped by a real Prometheus,
with the chart's PodMonitor and PrometheusRule of each namespace. Every server of `production` is then killed.
--control: there is no `staging`.
"""

import contextlib

from tests.known_issues.rigs import contracts as rig


async def case(folder):
    async with contextlib.AsyncExitStack() as stack:
        jobs, rules, clusters = [], [], {}
        for name in ["production"] + ["staging"] * (not rig.CONTROL):
            cluster = clusters[name] = await stack.enter_async_context(
                rig.cluster_in(folder / name, tls=True)
            )
            certs = rig.tutorial_certs(folder / f"certs-{name}", f".{name}.svc")
            objects = rig.rendered(certs, name, "prometheus.enabled=true")
            token, address = (
                rig.command(cluster, "token", "viewer").stdout.strip(),
                cluster.urls[0].split("//")[1],
            )
            jobs.append(rig.scrape_job(objects, name, cluster.identity.ca, token, address))
            rules += [one["spec"] for one in objects if one["kind"] == "PrometheusRule"]
        ask = stack.enter_context(rig.prometheus_in(folder / "prometheus", jobs, rules))

        def pages():
            return sorted(name for name, labels in rig.firing(ask).items() if labels["severity"] == "page")

        assert rig.until(lambda: [one["health"] for one in rig.targets(ask)] == ["up"] * len(jobs), 40)
        assert not pages()
        for node in clusters["production"].nodes:
            await node.kill()
        rig.say("every server of production is dead")
        if fired := rig.until(pages, 110):
            return f"production died, and {fired} paged"
        health = {one["labels"]["namespace"]: one["health"] for one in rig.targets(ask)}
        waiting = [
            one["labels"]["alertname"]
            for one in ask("alerts")["alerts"]
            if one["labels"]["severity"] == "page"
        ]
        raise rig.Bug(
            f"production has been dead for 110 s, and 0 pages fire. Targets: {health}. Pending: {waiting}"
        )


rig.run(case)
