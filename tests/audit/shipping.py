"""An operator who releases, tries, promotes and rolls back, and the check of what phones are then told."""

import itertools


class Shipper:
    def __init__(self, operator):
        self.operator, self.phones = operator, operator.phones
        self.released = None

    def version(self):
        """Not the release, and never 2, which the retention at the end must be free to take."""
        return self.phones.pick([n for n in range(self.phones.latest + 1) if n not in (2, self.released)])

    def changes(self):
        yield {"release": self.version()}
        yield {"trial": self.version(), "maker": self.phones.pick(list(self.phones.keys)), "share": 1}
        yield {"rollback": True}
        yield {"trial": (version := self.version()), "maker": None, "share": 0.3}
        yield {"trial": version, "maker": None, "share": 0.7}
        yield {"promote": True}
        yield {"rollback": True}

    async def work(self):
        """Makes each kind of change at least once."""
        for cycle in itertools.count():
            for change in self.changes():
                if cycle and self.operator.stopping:
                    return
                if "trial" in change:
                    words = ["release", change["trial"]]
                    words += ["--maker", change["maker"]] if change["maker"] else ["--share", change["share"]]
                else:
                    words = ["release", change["release"]] if "release" in change else list(change)
                words += [] if "rollback" in change else ["--yes"]
                for _ in range(3):
                    if output := await self.operator.command(*words, ship=change):
                        self.released = output["target"] and output["target"]["version"]
                        break
                for _ in range(12):
                    await self.phones.get_release()
                await self.operator.faults.progress(1)


def after(state, change):
    """A state is the releases that a rollback steps back through, and the trial."""
    releases, trial = state
    if "trial" in change:
        return releases, (change["trial"], change["maker"], change["share"])
    if "rollback" in change:
        return (releases if trial else releases[:-1]), None
    version = change["release"] if "release" in change else trial and trial[0]
    return (*(other for other in releases if other != version), version)[-21:], None


def state_of(output):
    trial = output["trial"]
    if trial:
        audience = trial["audience"]
        trial = trial["target"]["version"], audience.get("makers", [None])[0], audience.get("share", 1)
    return (*output["earlier"], *([output["target"]["version"]] if output["target"] else [])), trial


def check_shipping(history, report):
    states, number, unsure = {0: ((), None)}, 0, False
    for command in (command for command in history.ops["command"] if "ship" in command):
        if not (output := command["output"]):
            unsure = True
            continue
        state = state_of(output)
        if output["number"] == number + 1 or not unsure:
            due = after(states[number], command["ship"])
            holds = state == due and output["number"] - number in (1, state != states[number])
            report.require(holds, "release", due, "was due after", number, "from", command)
        number, unsure = output["number"], False
        states[number] = state
        for event in history.answered("release"):
            told = event["start"] < command["end"] or event["reply"]["number"] >= number
            report.require(told, "release", number, "was shipped before", event)
    report.seen["releases"] = len(states) - 1
    targets = {}
    for event in history.answered("release"):
        number, version = event["reply"]["number"], event["reply"]["target"]["version"]
        first = targets.setdefault((event["maker"], event["phone"], number), version)
        report.require(version == first, "trial", "one phone had", first, "under the same number as", event)
        if number in states:
            releases, trial = states[number]
            allowed = set(releases[-1:])
            if trial and trial[1] in (None, event["maker"]):
                allowed = {trial[0]} | (allowed if trial[2] < 1 else set())
                report.seen["answers from a trial"] += version == trial[0] and (version,) != releases[-1:]
            report.require(version in allowed, "trial", allowed, "were shipped, not", event)
    for (early, was), (late, now) in itertools.pairwise(sorted(targets.items())):
        before, since = (states.get(key[2], ((), None))[1] for key in (early, late))
        if early[:2] == late[:2] and before and since and before[:2] == since[:2] and before[2] <= since[2]:
            in_trial = was == before[0] and (was,) != states[early[2]][0][-1:]
            report.require(not in_trial or now == was, "trial", "a larger share left out", late)
