"""After `cancel()`, every later call of a Java `Phone` must end as CANCELLED, with a time to call again. The
app cancels, closes, and calls once more, as a second thread may. `--control` does not close.

Needs `make phone`, a JDK and libokhttp-java.
"""

from tests.known_issues.rigs.clients import *

APP = """
import layerfold.*;

public class Late {
    public static void main(String[] given) {
        Phone.Config config = new Phone.Config();
        config.urls.add(given[0]);
        config.rootKey = given[1];
        config.cluster = given[2];
        config.folder = new java.io.File(given[3]);
        config.runtime = given[4];
        Phone phone = new Phone(config, new OkHttp());
        phone.cancel();
        if (given[6].equals("False")) phone.close();
        try {
            Phone.Result result = phone.turn(given[5], new Phone.Task());
            System.out.println(result.status + " " + result.nextTurnMillis + " " + result.message);
        } catch (IllegalStateException closed) {
            System.out.println("THROWN -1 " + closed);
        }
    }
}
"""


async def case(folder):
    async with Rig(folder) as rig:
        await rig.add()
        phone = Phone(rig, java=True)
        (folder / "Late.java").write_text(APP)
        given = [phone.settings[name] for name in ("root_key", "cluster", "folder", "runtime", "token")]
        java = [
            "java",
            "-XX:-UsePerfData",
            f"-Djava.library.path={BUILD}",
            "-cp",
            phone._classes,
            folder / "Late.java",
        ]
        out, errors = await (await spawn(*java, rig.urls[0], *given, CONTROL)).communicate()
        status, millis, message = require(out, errors).decode().strip().split(" ", 2)
        told = f"the call ended as {status} ({message}), and is to be made again in {millis} ms"
        if status not in ("CANCELLED", "THROWN") or millis == "0":
            raise Bug(told)
        return told


run(case)
