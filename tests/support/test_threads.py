import threading

from layerfold.support.threads import Pool

WAIT_S = 60


def run_in_a_chain(pool, count):
    """Each job is given as the last one ends, before its thread is back for more."""
    has_ended = threading.Event()

    def give(left):
        may_end = threading.Event()
        job = pool.submit(may_end.wait, WAIT_S)
        job.add_done_callback(lambda _: give(left - 1) if left > 1 else has_ended.set())
        may_end.set()

    give(count)
    assert has_ended.wait(WAIT_S)


def threads_named(name):
    return sum(thread.name.startswith(name) for thread in threading.enumerate())


def test_one_job_at_a_time_takes_one_thread():
    with Pool(64, "one-at-a-time") as pool:
        run_in_a_chain(pool, 500)
        assert threads_named("one-at-a-time") == 1


def test_no_job_waits_for_another_while_there_is_room_whatever_came_before():
    with Pool(64, "all-at-once") as pool:
        for count in range(2, 65):
            run_in_a_chain(pool, 3)
            pool.submit(int).cancel()
            assert pool.submit(int, "not a number").exception()
            together = threading.Barrier(count)
            for job in [pool.submit(together.wait, WAIT_S) for _ in range(count)]:
                job.result()
        assert threads_named("all-at-once") == 64
