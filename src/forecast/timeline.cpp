#include "forecast/timeline.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <deque>

#include "base/error.hpp"
#include "base/parallel.hpp"
#include "forecast/course.hpp"

namespace spray::forecast {
namespace {

constexpr std::size_t kCandidateCount = 1024;  // Of each kind, in all courses together.
constexpr std::size_t kMinCandidateCount = 8;  // In one course.
constexpr std::size_t kWorstIncidentCount = 20;

// In units of Course::get_work_count, which take about a microsecond each. The further courses get
// the first; one course is refused above the second.
constexpr std::uint64_t kCourseWorkBudget = 300'000;
constexpr double kMaxCourseWork = 1e9;
constexpr std::uint64_t kMinCourseCount = 3;
constexpr std::uint64_t kMaxCourseCount = 255;

void check_work(const Job& job, const Course& course) {
  const auto work = static_cast<double>(course.get_work_count());
  const double share = static_cast<double>(course.get_time().count()) /
                       static_cast<double>(job.get_duration().count());
  if (work > kMaxCourseWork / 200 && work > kMaxCourseWork * share) {
    throw InputError(fmt::format(
        "the timeline needs about {:.2g} evaluations, above the limit of {:.0e}; shorten "
        "--duration, or lower the rates of flaps and of faults on planes and spines",
        work / share, kMaxCourseWork));
  }
}

// The courses advance together, so that they share the loads of each drawn step.
void run_courses(const Job& job, std::deque<Course>& courses,
                 const std::function<void(double)>& handle_progress) {
  constexpr std::int64_t kSliceCount = 1000;
  const auto advance_courses = [&](std::uint64_t end_step, Picoseconds end_time,
                                   std::span<const StepLoads> loads) {
    run_in_parallel(courses.size(), job.get_thread_count(), [&](std::size_t index) {
      courses[index].advance_steps(end_step, end_time, loads);
    });
    check_work(job, courses.front());
    handle_progress(static_cast<double>(courses.front().get_time().count()) /
                    static_cast<double>(job.get_duration().count()));
  };
  const auto get_min_time = [&] {
    return std::ranges::min_element(courses, {}, &Course::get_time)->get_time();
  };
  std::vector<StepLoads> buffer;
  for (std::uint64_t step = 0;
       step < job.get_drawn_step_count() && get_min_time() < job.get_duration();) {
    const std::span<const StepLoads> loads = job.get_drawn_loads(step, buffer);
    step += loads.size();
    advance_courses(step, kNever, loads);
  }
  for (Picoseconds time = get_min_time(); time < job.get_duration(); time = get_min_time()) {
    advance_courses(UINT64_MAX, time + job.get_duration() / kSliceCount + Picoseconds{1}, {});
  }
}

// Adds `share` of `course` to `total`, and all of its restarts.
void add_course(Timeline& course, double share, Timeline& total) {
  for (auto& [kind, totals] : course.kinds) {
    KindTotals& sum = total.kinds[kind];
    sum.step_count += share * totals.step_count;
    sum.ideal_time += share * totals.ideal_time;
    sum.overrun += share * totals.overrun;
    for (Candidate& candidate : totals.candidates) {
      sum.candidates.emplace_back(std::move(candidate)).weight *= share;
    }
  }
  total.load_variance += share * course.load_variance;
  total.classes.resize(course.classes.size());
  for (std::size_t index = 0; index < course.classes.size(); ++index) {
    const ClassCost& cost = course.classes[index];
    ClassCost& sum = total.classes[index];
    sum.lost_time += share * cost.lost_time;
    sum.ideal_time += share * cost.ideal_time;
    sum.restart_time += share * cost.restart_time;
    sum.restart_count += cost.restart_count;
    for (std::size_t bin = 0; bin < cost.binned_lost_times.size(); ++bin) {
      sum.binned_lost_times.resize(kTimeBinCount);
      sum.binned_lost_times[bin] += share * cost.binned_lost_times[bin];
    }
  }
}

// The variance is that of one further course about the mean of `values`.
Estimate summarize_values(const std::vector<double>& values) {
  const auto count = static_cast<double>(values.size());
  Estimate estimate{.mean = values.front()};
  for (const double value : values) {
    estimate.mean += (value - values.front()) / count;
  }
  for (const double value : values) {
    estimate.variance += (value - estimate.mean) * (value - estimate.mean) /
                         std::max(count - 1, 1.0) * (1 + 1 / count);
  }
  return estimate;
}

}  // namespace

double get_van_der_corput_value(std::uint64_t index) {
  double value = 0.0;
  double weight = 0.5;
  for (++index; index != 0; index >>= 1, weight /= 2) {
    value += (index & 1) == 0 ? 0.0 : weight;
  }
  return value;
}

Timeline compute_timeline(const Job& job, const CostModel& costs,
                          const std::function<void(double)>& handle_progress) {
  std::deque<Course> courses;
  courses.emplace_back(job, costs, 0, kCandidateCount);
  run_courses(job, courses, [&](double share) { handle_progress(share / 2); });
  std::vector<Timeline> timelines{courses.front().take_timeline()};
  if (courses.front().is_uncertain()) {
    // With 2^n - 1 courses, their quantiles are symmetric.
    const std::uint64_t course_count =
        std::clamp(std::bit_floor(kCourseWorkBudget / courses.front().get_work_count() + 1) - 1,
                   kMinCourseCount, kMaxCourseCount);
    courses.clear();
    for (std::uint64_t index = 1; index < course_count; ++index) {
      courses.emplace_back(job, costs, index,
                           std::max(kCandidateCount / course_count, kMinCandidateCount));
    }
    run_courses(job, courses, [&](double share) { handle_progress((1 + share) / 2); });
    for (Course& course : courses) {
      timelines.push_back(course.take_timeline());
    }
  }

  Timeline total;
  total.course_count = timelines.size();
  total.worst_incidents = std::move(timelines.front().worst_incidents);
  select_worst_incidents(total.worst_incidents, kWorstIncidentCount);
  std::vector<double> lost_times;
  std::vector<double> restart_counts;
  for (Timeline& timeline : timelines) {
    add_course(timeline, 1.0 / static_cast<double>(timelines.size()), total);
    lost_times.push_back(timeline.lost_time.mean);
    restart_counts.push_back(timeline.restart_count.mean);
  }
  for (ClassCost& cost : total.classes) {
    cost.restart_count /= static_cast<double>(timelines.size());  // A whole number stays exact.
  }
  total.lost_time = summarize_values(lost_times);
  total.restart_count = summarize_values(restart_counts);
  return total;
}

}  // namespace spray::forecast
