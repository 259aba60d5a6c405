// What the two programs share: a task in JSON, where a batch is a list of sequences, and what Linux counted.
#pragma once
#include <layerfold/trainer.h>

#include <nlohmann/json.hpp>

using Json = nlohmann::json;

const OrtApiBase* runtime_at(const char* path);
/// What these two point to lasts as long as the program.
const char* string_of(const Json& text);
lf_task task_of(Json given);
void print_with_costs(Json result);
