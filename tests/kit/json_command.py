"""Runs the command in a process of its own. It gives the status, the lines of JSON, and the errors."""

import asyncio
import json
import sys


async def layerfold(*arguments):
    pipe = asyncio.subprocess.PIPE
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-m", "layerfold", *map(str, arguments), stdout=pipe, stderr=pipe
    )
    out, errors = await process.communicate()
    return process.returncode, [json.loads(line) for line in out.splitlines()], errors.decode()
