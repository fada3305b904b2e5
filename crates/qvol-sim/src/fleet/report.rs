//! What a scenario measured, beside its targets.

use std::{fmt, ops::RangeInclusive};

use super::guests::Latencies;

#[derive(Clone, Debug)]
struct Figure {
    name: String,
    value: f64,
    target: Option<RangeInclusive<f64>>,
}

impl Figure {
    fn is_missed(&self) -> bool {
        self.target.as_ref().is_some_and(|target| !target.contains(&self.value))
    }
}

#[derive(Clone, Debug, Default)]
pub struct Report(Vec<Figure>);

impl Report {
    pub fn has_missed_target(&self) -> bool {
        self.0.iter().any(Figure::is_missed)
    }

    pub fn get_value(&self, name: &str) -> Option<f64> {
        self.0.iter().find(|figure| figure.name == name).map(|figure| figure.value)
    }

    pub(super) fn add(&mut self, name: &str, value: f64) {
        self.0.push(Figure { name: name.into(), value, target: None });
    }

    pub(super) fn add_at_most(&mut self, name: &str, value: f64, max: f64) {
        self.0.push(Figure { name: name.into(), value, target: Some(f64::NEG_INFINITY..=max) });
    }

    pub(super) fn add_at_least(&mut self, name: &str, value: f64, min: f64) {
        self.0.push(Figure { name: name.into(), value, target: Some(min..=f64::INFINITY) });
    }

    /// Gives a target to a figure that was added without one.
    pub(super) fn set_maximum(&mut self, name: &str, max: f64) {
        let figure = self.0.iter_mut().find(|figure| figure.name == name);
        figure.expect("the figure was added").target = Some(f64::NEG_INFINITY..=max);
    }

    pub(super) fn add_distribution(&mut self, name: &str, values: &Latencies, max_millis: f64) {
        self.add(&format!("{name}, count"), values.get_count() as f64);
        self.add(&format!("{name}, median (ms)"), values.get_milliseconds(0.5));
        self.add(&format!("{name}, p99 (ms)"), values.get_milliseconds(0.99));
        self.add_at_most(
            &format!("{name}, maximum (ms)"),
            values.get_milliseconds(1.0),
            max_millis,
        );
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for figure in &self.0 {
            let value = (figure.value * 1000.0).round() / 1000.0;
            write!(formatter, "  {:<62}{value:>12}", figure.name)?;
            match figure.target.clone().map(RangeInclusive::into_inner) {
                Some((min, _)) if min.is_finite() => write!(formatter, "  at least {min}")?,
                Some((_, max)) if max.is_finite() => write!(formatter, "  at most {max}")?,
                _ => {}
            }
            writeln!(formatter, "{}", if figure.is_missed() { ": MISSED" } else { "" })?;
        }
        Ok(())
    }
}
