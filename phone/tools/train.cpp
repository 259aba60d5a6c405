// layerfold-train RUNTIME TASK: one call of lf_train, for tests and benchmarks.
//
// RUNTIME is the path of libonnxruntime. TASK is a JSON file with the fields of lf_task, where a batch is a
// list of sequences. It prints the status, the message and what Linux counted. SIGTERM cancels it.
#include <csignal>
#include <fstream>
#include <iostream>

#include "task.h"

static lf_trainer* trainer;

int main(int count, char** arguments) try {
    if (count != 3) throw std::runtime_error("usage: layerfold-train RUNTIME TASK");
    trainer = lf_trainer_new(runtime_at(arguments[1]));
    std::signal(SIGTERM, [](int) { lf_trainer_cancel(trainer); });
    std::signal(SIGXFSZ, SIG_IGN);
    Json given = Json::parse(std::ifstream(arguments[2]));
    lf_task task = task_of(given);
    task.folder = string_of(given.at("folder")), task.kit = string_of(given.at("kit"));
    task.invitation = string_of(given.at("invitation")), task.body_path = string_of(given.at("body_path"));
    lf_status status = lf_train(trainer, &task);
    print_with_costs({{"status", lf_status_name(status)}, {"message", lf_trainer_message(trainer)}});
    std::signal(SIGTERM, SIG_IGN);
    lf_trainer_free(trainer);
    return 0;
} catch (const std::exception& failure) {
    std::cerr << failure.what() << std::endl;
    return 2;
}
