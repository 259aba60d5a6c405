#include "training.h"

#include <cmath>
#include <random>

#include "body.h"
#include "choice.h"
#include "passes.h"
#include "tally.h"
#include "text.h"
#include "tokenized.h"

namespace layerfold {
namespace {

/// After many more, a step would be lost in the rounding of its delta.
constexpr size_t MOST_STEPS = 1024;
/// Held-out batches are scored together up to about this many tokens, and so share each read of the weights.
constexpr size_t SCORED_PLACES = 512;

std::string plan_in(const std::map<std::string, Stored>& kit) {
    require(kit.count("plan"), LF_UNUSABLE, "the kit has no plan");
    return kit.at("plan").bytes();
}

std::vector<bool> marked(const std::vector<size_t>& layers, size_t count) {
    std::vector<bool> marks(count);
    for (size_t layer : layers) marks[layer] = true;
    return marks;
}

void fill(Metadata& metadata, const Metadata& found) {
    for (const auto& [key, value] : found) metadata[key] = value;
}

bool has(const void* list, size_t count) { return list || !count; }

void give(lf_task& task, const lf_reading& reading) {
    task.texts = reading.texts;
    task.text_count = reading.text_count;
    task.batches = reading.batches;
    task.batch_count = reading.batch_count;
    task.held_out = reading.held_out;
    task.held_out_count = reading.held_out_count;
    task.vocabulary.dropped_per_token = reading.dropped_per_token;
}

lf_reading text_of(const lf_task& task) {
    return {task.texts,       task.text_count,     task.batches,                     task.held_out,
            task.batch_count, task.held_out_count, task.vocabulary.dropped_per_token};
}

lf_task without_text(lf_task task) {
    give(task, {});
    return task;
}

/// Calls the task's `read`, which an app in C++ may leave by any exception.
void ask_app(const lf_task& task, lf_reading& reading) {
    std::string why;
    try {
        const char* failure = task.read(task.read_context, &reading);
        if (!failure) return;
        why = failure;
    } catch (const std::exception& cause) {
        why = cause.what();
    } catch (...) {
        why = "it threw";
    }
    throw Failure(LF_BAD_ARGUMENT, "the app could not read its text: " + why);
}

class Training {
  public:
    Training(const lf_task& task, const Invitation& invitation, Folder& folder, const OrtApiBase* runtime,
             const Cancellation& cancellation, TrainingHooks& hooks)
        : hooks_(hooks),
          task_(without_text(task)),
          reading_(text_of(task)),
          folder_(folder),
          cancellation_(cancellation),
          invitation_(invitation),
          kit_(tensors_in(folder.verified(task.kit))),
          model_(folder, Manifest(folder.text_of(invitation_.manifest), invitation_.precision), kit_),
          plan_(plan_in(kit_), model_),
          count_(fit_to_device()),
          vocabulary_(task_, kit_, plan_.head.linear.outputs()),
          runtime_(runtime),
          graphs_(runtime_, kit_, plan_, cancellation),
          weights_(model_, delta_memory_bytes(), task.body_path, cancellation),
          passes_(plan_, graphs_, weights_) {}

    std::string run() {
        Scales scales = private_scales();
        if (hooks_.before_reading) hooks_.before_reading();
        Metadata metadata = blank_scores();
        if (task_.read) dispensable([&] { ask_app(task_, reading_); });
        dispensable([&] { tokenized_.add_strings(reading_, kit_, cancellation_); });
        unseen([&] { read(hooks_.used); });
        bool can_score = dispensable([&] { vocabulary_ = {task_, kit_, plan_.head.linear.outputs()}; });
        can_score |= shows_scores();  // With the vocabulary that it had before the text was read.
        if (can_score) score_base(metadata);
        metadata["examples"] = std::to_string(examples());
        if (!invitation_.is_private())
            scales = choose_and_train();
        else if (!unseen([&] { train_privately(hooks_.make_room); }))
            forget_deltas();
        if (hooks_.compare && !invitation_.compared.empty())
            hooks_.compare([&](const Manifest& other, const Cancellation& in_time) {
                if (can_score) dispensable([&] { fill(metadata, score_of(other, in_time)); });
            });
        auto write = [&] {
            File::replace(task_.body_path, [&](File& file) {
                if (hooks_.write) return hooks_.write(file, model_, weights_, scales, metadata);
                write_body(file, model_, weights_, scales, invitation_.wire, metadata);
            });
        };
        hooks_.used.save();
        if (!unseen(write)) forget_deltas(), write();
        if (hidden_.empty() && !vocabulary_.has_kinds)
            return "nothing was scored, since the kit does not describe the tokens: run `layerfold kit` again";
        return hidden_;
    }

  private:
    /// Whether `work` succeeded. A kit or a model can make any failure depend on the text, so in a private
    /// round the turn goes on.
    bool unseen(const std::function<void()>& work) { return tried(work, invitation_.is_private()); }

    /// As `unseen`, for work without which a masked turn can go on too. It cannot go on with zeros.
    bool dispensable(const std::function<void()>& work) {
        return tried(work, invitation_.is_private() || hooks_.is_masked);
    }

    bool tried(const std::function<void()>& work, bool hides_failure) {
        try {
            return work(), true;
        } catch (const std::exception& cause) {
            if (!hides_failure || status_of(cause) == LF_CANCELLED) throw;
            if (hidden_.empty()) hidden_ = words_of(cause);
            return false;
        }
    }

    /// Narrows the task to what its device affords, and gives the number of layers to train.
    size_t fit_to_device() {
        require(invitation_.prices.size() == layer_count(), LF_BAD_ARGUMENT,
                "the invitation does not have a price for each layer");
        Costs costs(plan_, model_, invitation_, hooks_.reserved_bytes);
        if (hooks_.note_costs) hooks_.note_costs(costs);
        bool is_private = invitation_.is_private();
        Costs::Fit fit = is_private ? costs.require_affordable(task_, invitation_.private_layers) : costs.plan(task_);
        task_.budget = fit.budget;
        task_.reach = fit.reach;
        task_.spare_memory_bytes = fit.spare_memory_bytes;
        return is_private ? fit.budget : std::min<size_t>(fit.budget, invitation_.max_layers);
    }

    void read(UsedText& used) {
        require(has(reading_.texts, reading_.text_count) && has(reading_.batches, reading_.batch_count) &&
                    has(reading_.held_out, reading_.held_out_count),
                LF_BAD_ARGUMENT, "a field of the task is NULL");
        give(task_, reading_);
        text_ = Text(task_, vocabulary_.start,
                     std::max<size_t>(2, std::min(invitation_.window, plan_.window)),
                     std::min(invitation_.steps, MOST_STEPS), used, cancellation_);
        if (used.was_lost()) used.save();
        require(!used.was_lost(), LF_NO_TEXT,
                "the marks of used text were damaged, so all text so far counts as used");
        for (const lf_batch& batch : text_.batches())  // Before any work.
            if (dispensable([&] { (void)Batch(batch, plan_); })) batches_.push_back(batch);
    }

    /// The true number would tell how much text the phone has.
    size_t examples() const {
        if (invitation_.is_private()) return 1;
        return hooks_.is_masked ? std::min(invitation_.steps, MOST_STEPS) : batches_.size();
    }

    Metadata blank_scores() const {
        Metadata metadata = Tally().metadata("");
        if (invitation_.is_private())
            for (const VersionRef& ref : invitation_.compared)
                metadata.merge(Tally().metadata("." + std::to_string(ref.version)));
        return metadata;
    }

    size_t layer_count() const { return model_.layers().size(); }

    /// Deltas come first, since they would otherwise wear the disk.
    size_t delta_memory_bytes() const {
        std::vector<size_t> sizes;
        for (const auto& layer : model_.layers()) sizes.push_back(Weights::delta_bytes(layer));
        std::sort(sizes.rbegin(), sizes.rend());
        size_t total = 0;
        for (size_t i = 0; i < std::min(count_, sizes.size()); i++)
            if (sizes[i] <= task_.spare_memory_bytes - total) total += sizes[i];
        return total;
    }

    Metadata score_of(const Manifest& other, const Cancellation& cancellation) const {
        Model model(folder_, other, kit_);
        Plan plan(plan_in(kit_), model);
        Graphs graphs(runtime_, kit_, plan, cancellation);
        Weights weights(model, 0, task_.body_path, cancellation);
        return score(Passes(plan, graphs, weights)).metadata("." + std::to_string(other.version), shows_scores());
    }

    /// The servers see which scores the phone has, so that must not follow from its text.
    bool shows_scores() const { return hooks_.is_masked && !invitation_.is_private(); }

    /// No version has had the batches of such a turn in a masked round, so they can stand in for held-out text.
    void score_base(Metadata& metadata) {
        auto has_scored = [&](const std::vector<lf_batch>& batches) {
            scored_ = batches;
            return dispensable([&] { fill(metadata, score(passes_).metadata("", shows_scores())); }) && !batches.empty();
        };
        if (!has_scored(text_.held_out()) && shows_scores()) has_scored(batches_);
    }

    Tally score(const Passes& passes) const {
        Tally tally(vocabulary_);
        for (size_t next = 0; vocabulary_.has_kinds && next < scored_.size();) {
            std::vector<Batch> batches;
            std::vector<Batch*> together;
            while (next < scored_.size() && batches.size() * plan_.places() < SCORED_PLACES)
                batches.emplace_back(scored_[next++], plan_);
            for (Batch& batch : batches) together.push_back(&batch);
            std::vector<Prediction> predictions = passes.predict(together, vocabulary_.kinds);
            size_t done = 0;
            for (const Batch& batch : batches)
                tally.add(batch, &predictions[std::exchange(done, done + batch.targets.size())]);
        }
        return tally;
    }

    /// None unless the round is private.
    Scales private_scales() const {
        Scales scales;
        for (size_t layer : invitation_.private_layers) scales[layer] = 1;
        for (const Tensor* each : plan_.constants)
            require(!scales.count(*each->layer), LF_UNUSABLE,
                    each->name +
                        " is not a weight, and a private round would add noise to it: give it to --freeze at "
                        "`init`");
        return scales;
    }

    void train_privately(const std::function<void()>& make_room) try {
        descend(0, invitation_.private_layers);
    } catch (const Failure& failure) {
        if (!make_room || !is_disk_full(failure)) throw;
        make_room(), forget_deltas();
        descend(0, invitation_.private_layers);
    }

    void forget_deltas() {
        for (size_t layer : invitation_.private_layers) weights_.reset(layer);
    }

    Scales choose_and_train() {
        require(!batches_.empty(), LF_NO_TEXT, "there is too little text to train on, or too little that is new");
        require(task_.budget > 0 && task_.reach < layer_count(), LF_BAD_ARGUMENT,
                "the budget must be 1 or more, and the reach below " + std::to_string(layer_count()));
        std::vector<Choice::Candidate> drawn = draw();
        Choice choice(drawn, count_, false);
        if (!probe(choice, true)) probe(choice = Choice(drawn, count_, true), false);
        Scales scales;
        std::vector<size_t> layers;
        for (size_t layer : choice.leaders())
            if (plan_.first_uses[layer]) scales[layer] = choice.correction(layer), layers.push_back(layer);
        require(!layers.empty(), LF_BAD_ARGUMENT,
                "the loss depends on no layer from " + std::to_string(task_.reach) + " up");
        descend(1, layers);
        return scales;
    }

    std::vector<Choice::Candidate> draw() const {
        require(!task_.luck || (task_.luck_count == layer_count() - task_.reach &&
                                std::all_of(task_.luck, task_.luck + task_.luck_count,
                                            [](double each) { return std::isfinite(each); })),
                LF_BAD_ARGUMENT, "luck needs a finite number for each layer from the reach up");
        std::random_device random;
        std::vector<Choice::Candidate> candidates;
        for (size_t layer = task_.reach; layer < layer_count(); layer++) {
            double luck = task_.luck ? task_.luck[layer - task_.reach]
                                     : -std::log(-std::log((random() + 0.5) * 0x1p-32));
            // Steps on different batches add up about as a random walk does.
            double usual = invitation_.usual_norms[layer] / (invitation_.rate * std::sqrt(batches_.size()));
            candidates.push_back({layer, invitation_.prices[layer], luck, usual,
                                  plan_.first_uses[layer] ? std::nullopt : std::optional(0.0)});
        }
        return candidates;
    }

    /// Ranks the layers as their gradients arrive, and takes the first step for those in the lead. With
    /// `trusts_bounds` it gives up, and leaves no delta, if a layer has no gradient.
    bool probe(Choice& choice, bool trusts_bounds) {
        Batch batch(batches_[0], plan_);
        std::vector<bool> wanted = marked(choice.worth_measuring(), layer_count());
        bool holds = true;
        passes_.differentiate(batch, wanted, activation_bytes(), [&](size_t layer, const Gradient& gradient) {
            double norm = gradient.norm();
            require(std::isfinite(norm), LF_DIVERGED,
                    "the gradient of layer " + std::to_string(layer) + " is not finite");
            choice.measured(layer, norm);
            holds = norm > 0 || !trusts_bounds;
            wanted = marked(holds ? choice.worth_measuring() : std::vector<size_t>(), layer_count());
            std::vector<bool> leads = marked(holds ? choice.leaders() : std::vector<size_t>(), layer_count());
            for (size_t other = 0; other < layer_count(); other++)
                if (!leads[other]) weights_.reset(other);
            if (leads[layer]) gradient.descend(weights_, invitation_.rate);
        });
        return holds;
    }

    void descend(size_t first_step, const std::vector<size_t>& layers) {
        for (size_t step = first_step; step < batches_.size(); step++) {
            Batch batch(batches_[step], plan_);
            passes_.differentiate(
                batch, marked(layers, layer_count()), activation_bytes(),
                [&](size_t, const Gradient& gradient) { gradient.descend(weights_, invitation_.rate); });
        }
    }

    size_t activation_bytes() const { return task_.spare_memory_bytes - delta_memory_bytes(); }

    TrainingHooks& hooks_;
    lf_task task_;  ///< It has no text until `read` has given it `reading_`.
    lf_reading reading_;
    Tokenized tokenized_;
    Folder& folder_;
    const Cancellation& cancellation_;
    Invitation invitation_;
    std::map<std::string, Stored> kit_;
    Model model_;
    Plan plan_;
    size_t count_;
    Vocabulary vocabulary_;
    Text text_;
    std::vector<lf_batch> scored_, batches_;  ///< One for each step.
    Runtime runtime_;
    Graphs graphs_;
    Weights weights_;
    Passes passes_;
    std::string hidden_;
};

}  // namespace

void check_task(const lf_task* task) {
    require(task, LF_BAD_ARGUMENT, "the task is NULL");
    const lf_vocabulary& vocabulary = task->vocabulary;
    require(has(vocabulary.kinds, vocabulary.kind_count) && has(vocabulary.start, vocabulary.start_count),
            LF_BAD_ARGUMENT, "a field of the task is NULL");
    require(task->battery_joules >= 0 && task->flops_per_joule >= 0 && (task->flops_per_joule || !task->battery_joules),
            LF_BAD_ARGUMENT, "battery_joules must be 0 or more, and needs a flops_per_joule above 0");
}

std::string train(const lf_task& task, const Invitation& invitation, Folder& folder,
                  const OrtApiBase* runtime, const Cancellation& cancellation, TrainingHooks hooks) {
    return Training(task, invitation, folder, runtime, cancellation, hooks).run();
}

}  // namespace layerfold
